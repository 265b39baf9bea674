package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"

	"plenum/internal/store/bodies"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FormatVersion changes with the encoding or meaning of any stored byte. Each
// version so far only adds flag bits and key spaces, so all older data decodes.
const FormatVersion = 2

// The entries of a data directory.
const (
	lockName         = "LOCK"
	identityName     = "IDENTITY"
	manifestName     = "LOG-MANIFEST"
	rebuildName      = "REBUILD" // Requests an index rebuild at the next Open.
	sparesName       = "spares"
	format1SpareName = "SPARE"
	indexName        = "index"
	corruptIndexName = "index.corrupt"
	segmentsName     = "segments"
	blobsName        = "blobs"
	bodiesName       = "bodies"
	bodyDisksName    = "BODY-DISKS"
)

// identity binds a data directory to one member of one cluster.
type identity struct {
	Format      int    `json:"format"`
	ClusterID   string `json:"cluster_id"`
	Member      int    `json:"member"`
	MemberCount int    `json:"member_count"`
	// Salt seeds the log's checksums, so that no body can imitate a frame.
	Salt     uint64 `json:"salt"`
	Checksum uint32 `json:"checksum"`
}

func (i identity) computeChecksum() uint32 {
	return crc32.Checksum(fmt.Appendf(nil, "%d %s %d %d %d", i.Format, i.ClusterID, i.Member, i.MemberCount, i.Salt), castagnoli)
}

func (s *Store) getPath(names ...string) string {
	return s.fs.PathJoin(append([]string{s.options.Directory}, names...)...)
}

func (s *Store) lockDirectory() (err error) {
	if s.lock, err = s.fs.Lock(s.getPath(lockName)); err != nil {
		return fmt.Errorf("lock the data directory, which another process may be using: %w", err)
	}
	return nil
}

// prepareDirectory locks the data directory and creates or checks its identity.
func (s *Store) prepareDirectory() error {
	if err := s.createDirectory(s.options.Directory); err != nil {
		return err
	}
	if err := s.lockDirectory(); err != nil {
		return err
	}
	s.scaleToDisk()
	if err := s.countSpareFiles(); err != nil {
		return err
	}
	err := s.readIdentity()
	if errors.Is(err, fs.ErrNotExist) {
		err = s.writeIdentity()
	}
	if err != nil {
		return err
	}
	if stored, o := s.identity, s.options; stored.ClusterID != o.ClusterID || stored.Member != o.Member || stored.MemberCount != o.MemberCount {
		return fmt.Errorf("the data directory belongs to member %d of %d in cluster %q, but this is member %d of %d in cluster %q",
			stored.Member, stored.MemberCount, stored.ClusterID, o.Member, o.MemberCount, o.ClusterID)
	}
	// An older program must refuse the directory before it has anything new.
	if s.identity.Format < FormatVersion {
		s.options.Logger.Info("upgrading the data directory",
			"from_format", s.identity.Format, "to_format", FormatVersion)
		if err := s.saveIdentity(); err != nil {
			return fmt.Errorf("upgrade %s: %w", identityName, err)
		}
	}
	// A killed process may have left directory entries that are not durable.
	for _, name := range []string{segmentsName, blobsName, bodiesName, indexName, sparesName, ""} {
		if err := errors.Join(s.makeDirectory(s.getPath(name)), s.syncDirectory(s.getPath(name))); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) readIdentity() error {
	file, err := s.fs.Open(s.getPath(identityName))
	if err != nil {
		return err
	}
	defer file.Close()
	err = json.NewDecoder(io.LimitReader(file, 64<<10)).Decode(&s.identity)
	switch {
	case err != nil:
		return fmt.Errorf("read %s: %w", identityName, err)
	case s.identity.Format < 1 || s.identity.Format > FormatVersion:
		return fmt.Errorf("the data directory has format version %d, but this program reads versions 1 to %d",
			s.identity.Format, FormatVersion)
	case s.identity.Checksum != s.identity.computeChecksum():
		return fmt.Errorf("%s fails its checksum", identityName)
	}
	return nil
}

func (s *Store) writeIdentity() error {
	if names, _ := s.fs.List(s.getPath(segmentsName)); len(names) > 0 {
		return fmt.Errorf("the data directory has segments but no %s file; restore that file or empty the directory", identityName)
	}
	s.identity = identity{
		ClusterID: s.options.ClusterID, Member: s.options.Member, MemberCount: s.options.MemberCount,
		Salt: rand.Uint64(),
	}
	return s.saveIdentity()
}

// saveIdentity writes s.identity with the current format version.
func (s *Store) saveIdentity() error {
	s.identity.Format = FormatVersion
	s.identity.Checksum = s.identity.computeChecksum()
	return s.writeFile(identityName, func(file io.Writer) error { return json.NewEncoder(file).Encode(s.identity) })
}

// writeFile atomically and durably creates a file in the data directory. It may
// call write more than once.
func (s *Store) writeFile(name string, write func(io.Writer) error) error {
	temporaryPath := s.getPath(name + ".tmp")
	replace := func() error {
		file, err := s.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
			return err
		}
		return s.fs.Rename(temporaryPath, s.getPath(name))
	}
	if err := s.writeWithSpare(func() error { return s.retryTransient(replace) }); err != nil {
		return err
	}
	return s.syncDirectory(s.getPath())
}

// createDirectory durably creates path and its missing ancestors.
func (s *Store) createDirectory(path string) error {
	parent := s.fs.PathDir(path)
	if _, err := s.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return nil
	}
	if err := s.createDirectory(parent); err != nil {
		return err
	}
	if err := s.makeDirectory(path); err != nil {
		return err
	}
	return s.syncDirectory(parent)
}

func (s *Store) makeDirectory(path string) error {
	return s.writeWithSpare(func() error { return s.fs.MkdirAll(path, 0o700) })
}

func (s *Store) syncDirectory(path string) error { return bodies.SyncDirectory(s.fs, path) }

func (s *Store) readFile(name string) ([]byte, error) {
	file, err := s.fs.Open(s.getPath(name))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// removeFile removes path if it exists.
func (s *Store) removeFile(path string) error {
	if err := s.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// getFileSize returns the size of a file, or -1 if it does not exist.
func (s *Store) getFileSize(path string) (int64, error) {
	info, err := s.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return -1, nil
	} else if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
