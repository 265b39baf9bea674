package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"

	"plenum/internal/replica"
	"plenum/internal/store/blobs"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/datadir"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/keyindex"
)

// FormatVersion changes with the encoding or meaning of any stored byte, unless older
// programs detect the change and rebuild it from the log. Each
// version so far only adds flag bits and key spaces, so all older data decodes.
const FormatVersion = 4

// minSegmentsPerDisk keeps a segment smaller than the default reserve.
const minSegmentsPerDisk = 64

// The entries of a data directory.
const (
	identityName  = "IDENTITY"
	bodiesName    = "bodies"
	bodyDisksName = "BODY-DISKS"
)

// DefaultBodyDirectoryName is the subdirectory of a data directory that takes bodies without Options.BodyDirectories.
const DefaultBodyDirectoryName = bodiesName

// directoryNames has the subdirectories of a data directory, and then the directory itself.
var directoryNames = []string{
	commitlog.DirectoryName, blobs.DirectoryName, bodiesName, keyindex.DirectoryName, datadir.SparesName, "",
}

// identity binds a data directory to one member of one cluster.
type identity struct {
	Format      int    `json:"format"`
	ClusterID   string `json:"cluster_id"`
	Member      int    `json:"member"`
	MemberCount int    `json:"member_count"`
	MemberID    string `json:"member_id,omitempty"`
	// Salt seeds the log's checksums, so that no body can imitate a frame.
	Salt     uint64 `json:"salt"`
	Checksum uint32 `json:"checksum"`
}

func (i identity) computeChecksum() uint32 {
	text := fmt.Appendf(nil, "%d %s %d %d %d%s", i.Format, i.ClusterID, i.Member, i.MemberCount, i.Salt, i.MemberID)
	return crc32.Checksum(text, crc32.MakeTable(crc32.Castagnoli))
}

// prepareDirectory locks the data directory and creates or checks its identity.
func (s *Store) prepareDirectory() error {
	if err := s.directory.Open(); err != nil {
		return err
	}
	if totalBytes := s.directory.MeasureSpace().TotalBytes; totalBytes > 0 {
		s.options.SegmentBytes = min(s.options.SegmentBytes, totalBytes/minSegmentsPerDisk)
	}
	err := s.readIdentity()
	if errors.Is(err, fs.ErrNotExist) {
		err = s.writeIdentity()
	} else if err == nil {
		s.lifecycle.LogFailure("syncing the file system", filesystem.SyncFileSystem(s.options.FS, s.options.Directory))
	}
	if err != nil {
		return err
	}
	stored, o := s.identity, &s.options
	if stored.ClusterID == o.ClusterID && stored.MemberID != o.MemberID {
		return fmt.Errorf("the data directory belongs to the member with the member_id %q, but this one has %q; an added member needs empty directories",
			stored.MemberID, o.MemberID)
	}
	if stored.ClusterID != o.ClusterID || stored.Member != o.Member || stored.MemberCount != o.MemberCount && o.MemberCount*stored.MemberCount != 0 {
		return fmt.Errorf("the data directory belongs to member %d of %d in cluster %q, but this is member %d of %d in cluster %q; "+
			"unless the file has a member_index, [members] must have the names with which the cluster was created",
			stored.Member, stored.MemberCount, stored.ClusterID, o.Member, o.MemberCount, o.ClusterID)
	}
	s.createLogIndexAndBlobs()
	// An older program must refuse the directory before it has anything new.
	if s.identity.Format < FormatVersion {
		s.options.Logger.Info("upgrading the data directory",
			"from_format", s.identity.Format, "to_format", FormatVersion)
		if err := s.saveIdentity(); err != nil {
			return fmt.Errorf("upgrade %s: %w", identityName, err)
		}
	}
	// A killed process may have left directory entries that are not durable.
	for _, name := range directoryNames {
		path := s.directory.GetPath(name)
		if err := errors.Join(s.directory.MakeDirectory(path), filesystem.SyncDirectory(s.fs, path)); err != nil {
			return err
		}
	}
	s.logInode = filesystem.GetDirectoryInode(s.options.FS, s.directory.GetPath(commitlog.DirectoryName))
	return nil
}

// replacedLogError matches ErrReopen.
type replacedLogError struct{ path string }

func (e replacedLogError) Error() string {
	return e.path + " has been replaced while it was open"
}

func (replacedLogError) Is(target error) bool { return target == ErrReopen }

// checkLogInodes stops the store if the next Open would read another log than the open one, such as its copy.
// It keeps the witness, which tells that Open whether the copy has all acknowledged commits.
func (s *Store) checkLogInodes() error {
	path := s.directory.GetPath(commitlog.DirectoryName)
	isChanged := filesystem.IsRemovedOrReplaced(s.options.FS, path, s.logInode)
	if !isChanged || !filesystem.IsReplaced(s.options.FS, path, s.logInode) {
		s.isLogAbsent.Store(isChanged)
		segment := s.log.GetOpenSegment()
		if segment == nil || !filesystem.IsReplaced(s.options.FS, segment.Path, segment.Inode) {
			return nil
		}
		path = segment.Path
	}
	s.lifecycle.Stop(replacedLogError{path})
	return s.Err()
}

// isDirectoryAbsent reports whether the path of the data directory now leads to no log.
func (s *Store) isDirectoryAbsent() bool { return s.checkLogInodes() == nil && s.isLogAbsent.Load() }

// describeAbsentDirectory reports all records as lost while the data disk is unmounted. The store
// still uses its open files, so that it outlasts a brief unmount, but a restart would find none of them.
func (s *Store) describeAbsentDirectory(status *replica.StatusReply) {
	if s.isLogAbsent.Load() && s.Err() == nil { // A stopped store would not notice the return.
		status.Disks = append(status.Disks, replica.DiskStatus{
			Path: s.options.Directory, State: replica.DiskMissing, Problem: replica.AbsentDataDirectoryProblem,
			LostRecordCount: max(1, status.ObjectCount+status.TombstoneCount),
		})
	}
}

const identityAdvice = "restore that file from a backup of this node, " +
	"or empty its data and body directories so that it copies everything from its peers"

func (s *Store) readIdentity() error {
	file, err := s.fs.Open(s.directory.GetPath(identityName))
	if err != nil {
		return err
	}
	defer file.Close()
	err = json.NewDecoder(io.LimitReader(file, 64<<10)).Decode(&s.identity)
	switch {
	case err != nil:
		return fmt.Errorf("read %s: %w; %s", identityName, err, identityAdvice)
	case s.identity.Format < 1 || s.identity.Format > FormatVersion:
		return fmt.Errorf("the data directory has format version %d, but this program reads versions 1 to %d",
			s.identity.Format, FormatVersion)
	case s.identity.Checksum != s.identity.computeChecksum():
		return fmt.Errorf("%s fails its checksum; %s", identityName, identityAdvice)
	}
	return nil
}

func (s *Store) writeIdentity() error {
	if names, _ := s.fs.List(s.directory.GetPath(commitlog.DirectoryName)); len(names) > 0 {
		return fmt.Errorf("the data directory has segments but no %s file; %s", identityName, identityAdvice)
	}
	s.identity = identity{
		ClusterID: s.options.ClusterID, Member: s.options.Member, MemberCount: s.options.MemberCount, MemberID: s.options.MemberID,
		Salt: rand.Uint64(),
	}
	return s.saveIdentity()
}

// saveIdentity writes s.identity with the current format version.
func (s *Store) saveIdentity() error {
	s.identity.Format = FormatVersion
	s.identity.Checksum = s.identity.computeChecksum()
	return s.directory.WriteFile(identityName, filesystem.EncodeJSON(s.identity))
}
