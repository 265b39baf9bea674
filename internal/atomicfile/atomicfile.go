// Package atomicfile replaces small files outside the store so that a crash leaves the old or the new content.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
)

// WriteFile durably creates or replaces the file at path, with mode 0600. One writer at a time may use a path.
func WriteFile(path string, data []byte) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
