package target

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
)

const (
	// temporaryDirectory has the files that are being written.
	temporaryDirectory = ".tmp"
	// abandonedAge is the age from which a temporary file cannot belong to another process that still runs.
	abandonedAge = time.Hour
	// minDirectBytes is the size from which a transfer bypasses the page cache.
	minDirectBytes = 1 << 20
)

// directoryStore keeps its root open, so it never writes into the mount point of a file system that has been unmounted.
type directoryStore struct {
	root *os.Root
	// durableDirectories has the directories whose entries this process has synced.
	durableDirectories sync.Map
}

func openDirectory(location string, isWriter bool) (_ Store, err error) {
	if isWriter {
		// A missing parent is more likely a misspelling or a missing mount.
		if err := os.Mkdir(location, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, fmt.Errorf("create the target: %w", err)
		}
	}
	s := new(directoryStore)
	if s.root, err = os.OpenRoot(location); err != nil {
		return nil, fmt.Errorf("open the target: %w", err)
	}
	if isWriter {
		s.removeAbandonedFiles()
	}
	return s, nil
}

// removeAbandonedFiles ignores errors, which cost only space.
func (s *directoryStore) removeAbandonedFiles() {
	entries, _ := fs.ReadDir(s.root.FS(), temporaryDirectory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAge {
			_ = s.root.Remove(path.Join(temporaryDirectory, entry.Name()))
		}
	}
}

// Create links a synced temporary file to name, which unlike a rename fails for an existing name, also on NFS.
func (s *directoryStore) Create(_ context.Context, name string, data []byte) error {
	if err := errors.Join(s.createDirectory(temporaryDirectory), s.createDirectory(path.Dir(name))); err != nil {
		return err
	}
	temporaryName := path.Join(temporaryDirectory, rand.Text())
	file, err := s.root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer s.root.Remove(temporaryName) //nolint:errcheck // removeAbandonedFiles tries again.
	if err = writeContent(file, data); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	// The caller may rely on an existing file, whose writer was killed before this sync.
	return errors.Join(s.root.Link(temporaryName, name), s.syncDirectory(path.Dir(name)))
}

// writeContent fills an empty file. A large one bypasses the page cache, which would take more CPU time than all else that a follower does.
func writeContent(file *os.File, data []byte) error {
	if len(data) < minDirectBytes || !filesystem.EnableDirectWrites(file, int64(len(data))) {
		_, err := file.Write(data)
		return err
	}
	padding := make([]byte, -len(data)&(filesystem.DirectAlignment-1))
	if err := filesystem.WriteDirectly(file, 0, [][]byte{data, padding}, int64(len(data)+len(padding))); err != nil {
		return &fs.PathError{Op: "write", Path: file.Name(), Err: err}
	}
	return file.Truncate(int64(len(data)))
}

func (s *directoryStore) createDirectory(name string) error {
	if _, isDurable := s.durableDirectories.Load(name); isDurable || name == "." {
		return nil
	}
	if err := s.createDirectory(path.Dir(name)); err != nil {
		return err
	}
	if err := s.root.Mkdir(name, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := s.syncDirectory(path.Dir(name)); err != nil {
		return err
	}
	s.durableDirectories.Store(name, nil)
	return nil
}

func (s *directoryStore) syncDirectory(name string) error {
	directory, err := s.root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (s *directoryStore) Read(_ context.Context, name string) ([]byte, error) {
	return s.root.ReadFile(name)
}

func (s *directoryStore) ReadAt(_ context.Context, name string, output []byte, offset int64) (int, error) {
	file, err := s.root.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	// A failure is repeated through the page cache, which tells a short file from an error.
	if len(output) >= minDirectBytes {
		if count, err := (filecache.DirectReader{File: file}).ReadAt(output, offset); err == nil {
			return count, nil
		}
	}
	count, err := file.ReadAt(output, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (s *directoryStore) List(ctx context.Context, directory, after string, visit func(name string, size int64) error) error {
	file, err := s.root.Open(path.Clean(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	names, err := file.Readdirnames(0)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	slices.Sort(names)
	for _, baseName := range names {
		name := directory + baseName
		if baseName == temporaryDirectory || baseName == "lost+found" || name <= after && !strings.HasPrefix(after, name+"/") {
			continue
		}
		switch info, statError := s.root.Stat(name); {
		case errors.Is(statError, fs.ErrNotExist):
		case statError != nil:
			return statError
		case info.IsDir():
			err = s.List(ctx, name+"/", after, visit)
		default:
			err = visit(name, info.Size())
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (s *directoryStore) Delete(_ context.Context, name string) error {
	if err := s.root.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *directoryStore) Close() error { return s.root.Close() }

func (s *directoryStore) String() string { return s.root.Name() }
