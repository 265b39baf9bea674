package bodies

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"
	"strings"

	"plenum/internal/store/filesystem"
)

// The entries of a body directory, besides the body files.
const (
	// NewDiskName is the file with which an operator declares that an empty directory is the
	// replacement of a disk, and not the mount point of one that is not mounted.
	NewDiskName  = "NEW-DISK"
	identityName = "DISK-IDENTITY"
	lockName     = "DISK-LOCK"
)

// Owner is the data directory whose log has the keys of the bodies.
type Owner struct {
	ClusterID string `json:"cluster_id"`
	Member    int    `json:"member"`
	// StoreID tells the data directories apart that one member has had.
	StoreID uint64 `json:"store_id"`
}

// identity binds a body directory to its owner.
type identity struct {
	Owner
	DiskNumber uint32 `json:"disk_number"`
	Checksum   uint32 `json:"checksum"`
}

func (i identity) computeChecksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%s %d %d %d", i.ClusterID, i.Member, i.StoreID, i.DiskNumber))
}

// readDiskNumber returns the number of the disk at path, if that is one of the owner's.
func (s *Set) readDiskNumber(path string) (uint32, error) {
	if path == s.options.DefaultDirectory && !s.hasDefaultIdentity.Load() {
		return DefaultDiskNumber, nil
	}
	return s.readIdentity(path)
}

func (s *Set) readIdentity(path string) (diskNumber uint32, err error) {
	file, err := s.options.FS.Open(s.options.FS.PathJoin(path, identityName))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var stored identity
	err = json.NewDecoder(io.LimitReader(file, 64<<10)).Decode(&stored)
	switch {
	case err != nil:
		return 0, fmt.Errorf("read %s: %w", identityName, err)
	case stored.Checksum != stored.computeChecksum() || stored.DiskNumber <= DefaultDiskNumber:
		return 0, fmt.Errorf("%s fails its checksum", identityName)
	case stored.ClusterID != s.owner.ClusterID || stored.Member != s.owner.Member:
		return 0, fmt.Errorf("the directory belongs to member %d of cluster %q, but this is member %d of cluster %q",
			stored.Member, stored.ClusterID, s.owner.Member, s.owner.ClusterID)
	case stored.StoreID != s.owner.StoreID:
		return 0, errors.New("the directory belongs to an earlier data directory of this member, or to a later one than its backup; " +
			"restore that, or empty this directory and create the file " + NewDiskName + " in it")
	}
	return stored.DiskNumber, nil
}

// confirmDisk precedes each change to a directory, which may no longer have its disk.
func (s *Set) confirmDisk(d *disk, path string) error {
	if err := s.confirmInode(d, path); err != nil {
		return err
	}
	number, err := s.readDiskNumber(path)
	if err == nil && number != d.number {
		err = fmt.Errorf("%s has body disk %d instead of %d", path, number, d.number)
	}
	return err
}

// confirmInode returns errLeft if path no longer leads to the directory in which d was mounted.
func (s *Set) confirmInode(d *disk, path string) error {
	s.mutex.RLock()
	inode := d.inode
	s.mutex.RUnlock()
	if filesystem.IsRemovedOrReplaced(s.options.FS, path, inode) {
		return fmt.Errorf("body disk %d %w", d.number, errLeft)
	}
	return nil
}

// writeIdentity makes the directory at path a disk, atomically and durably.
func (s *Set) writeIdentity(path string, number uint32) error {
	files, stored := s.options.FS, identity{Owner: s.owner, DiskNumber: number}
	stored.Checksum = stored.computeChecksum()
	if err := filesystem.WriteFile(files, files.PathJoin(path, identityName), filesystem.EncodeJSON(stored)); err != nil {
		return err
	}
	return filesystem.RemoveFile(files, files.PathJoin(path, NewDiskName))
}

func (s *Set) getPath(directoryPath string, id FileID) string {
	return s.options.FS.PathJoin(directoryPath, id.getName())
}

// parseSequences returns the sequence numbers of the body files among names.
func parseSequences(names []string) (sequences []uint32) {
	for _, name := range names {
		digits, found := strings.CutSuffix(name, fileSuffix)
		if sequence, err := strconv.ParseUint(digits, 10, sequenceBits); found && err == nil {
			sequences = append(sequences, uint32(sequence))
		}
	}
	return sequences
}
