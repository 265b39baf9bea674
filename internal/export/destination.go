package export

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// lostAndFoundName is the directory at the root of a new file system. No bucket can have that name.
const lostAndFoundName = "lost+found"

const minWritebackBytes = 128 << 10

// rootDestination does all its file operations through an os.Root, so no key can reach outside.
type rootDestination struct {
	root *os.Root
	// directory is opened before the first write, because syncfs reports only the errors since then.
	directory *os.File
}

func createEmptyDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if entry.Name() != lostAndFoundName {
			return fmt.Errorf("output directory %s is not empty: it has %q", path, entry.Name())
		}
	}
	return err
}

func openRootDestination(path string) (*rootDestination, error) {
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	directory, err := root.Open(".")
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return &rootDestination{root, directory}, nil
}

func (d *rootDestination) MkdirAll(path string) error { return d.root.MkdirAll(path, 0o755) }

func (d *rootDestination) Create(path string) (io.WriteCloser, error) {
	file, err := d.root.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	return &outputFile{file: file}, err
}

// outputFile sends each minWritebackBytes to the disk at once. The kernel would keep gigabytes for the final sync, while the disk is idle.
type outputFile struct {
	file                     *os.File
	writtenBytes, startedEnd int64
}

func (f *outputFile) Write(data []byte) (int, error) {
	count, err := f.file.Write(data)
	if f.writtenBytes += int64(count); f.writtenBytes-f.startedEnd >= minWritebackBytes {
		// This flag does not consume an error, so the final sync still reports it.
		_ = unix.SyncFileRange(int(f.file.Fd()), f.startedEnd, 0, unix.SYNC_FILE_RANGE_WRITE)
		f.startedEnd = f.writtenBytes
	}
	return count, err
}

func (f *outputFile) Close() error { return f.file.Close() }

func (d *rootDestination) IsFile(path string) bool {
	info, err := d.root.Lstat(path)
	return err == nil && !info.IsDir()
}

func (d *rootDestination) Remove(path string) error { return d.root.Remove(path) }

func (d *rootDestination) SetModificationTime(path string, modified time.Time) error {
	return d.root.Chtimes(path, time.Time{}, modified)
}

func (d *rootDestination) Close() error {
	return errors.Join(unix.Syncfs(int(d.directory.Fd())), d.directory.Close(), d.root.Close())
}
