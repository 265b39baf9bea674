package testcluster

import (
	"bytes"
	"errors"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/store/bodies"
)

var _ bodies.HolePuncher = (*volume)(nil)

// countHoleBytes returns the size of the blocks of a body file that have only zeros. Holes
// are not stored otherwise, so they follow the content through crashes and copies.
func countHoleBytes(files *vfs.MemFS, path string) (holeBytes int64, err error) {
	if !strings.HasSuffix(path, ".body") {
		return 0, nil
	}
	data, err := readFile(files, path)
	for offset := 0; offset < len(data); offset += BlockBytes {
		if len(bytes.TrimLeft(data[offset:min(offset+BlockBytes, len(data))], "\x00")) == 0 {
			holeBytes += BlockBytes
		}
	}
	return holeBytes, err
}

// PunchHole implements bodies.HolePuncher. The zeros are durable once the file is synced.
func (v *volume) PunchHole(path string, offset, length int64) error {
	if err := v.size.checkFailure(path); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	a := v.allocations[path]
	if a == nil {
		return &fs.PathError{Op: "punch a hole in", Path: path, Err: fs.ErrNotExist}
	}
	file, err := v.MemFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || offset >= info.Size() {
		return err
	}
	_, writeErr := file.WriteAt(make([]byte, min(length, info.Size()-offset)), offset)
	holeBytes, err := countHoleBytes(v.MemFS, path)
	v.usedBytes[a.disk] -= holeBytes - a.holeBytes
	a.holeBytes = holeBytes
	return errors.Join(writeErr, err)
}
