package filesystem

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

const counterBytes = 16

// CounterFile is a file with one number and its checksum. It is overwritten in place, so an update takes one sync.
type CounterFile struct {
	FS   vfs.FS
	Path string
	// Salt seeds the checksum, so the file of another store fails it.
	Salt uint64
}

func (c CounterFile) encode(value uint64) []byte {
	data := binary.LittleEndian.AppendUint64(nil, value)
	return binary.LittleEndian.AppendUint64(data, xxh3.HashSeed(data, c.Salt))
}

// Read returns the number. It is 0 if the file does not exist, and with any error.
func (c CounterFile) Read() (uint64, error) {
	data, err := ReadFile(c.FS, c.Path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return 0, nil
	case err != nil:
		return 0, err
	case len(data) < counterBytes || !slices.Equal(data[:counterBytes], c.encode(binary.LittleEndian.Uint64(data))):
		return 0, fmt.Errorf("%s: %w", c.Path, ErrChecksum)
	}
	return binary.LittleEndian.Uint64(data), nil
}

// Write durably replaces the number. It replaces a file that is unreadable too, because the kernel reads a block
// before it overwrites a part of it. Only that case and the first write need free space.
func (c CounterFile) Write(value uint64) error {
	err := c.writeInPlace(value)
	if IsDeviceError(err) {
		if _, readError := c.Read(); IsDeviceError(readError) {
			return WriteFile(c.FS, c.Path, c.encode(value))
		}
	}
	return err
}

func (c CounterFile) writeInPlace(value uint64) error {
	file, err := c.FS.OpenReadWrite(c.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	// The name becomes durable first, so a file with content needs no sync of its directory.
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		err = SyncDirectory(c.FS, c.FS.PathDir(c.Path))
	}
	if err == nil {
		_, err = file.WriteAt(c.encode(value), 0)
	}
	if err != nil {
		return err
	}
	return file.SyncData()
}
