package importer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"plenum/internal/export"
)

// findExports returns directory if it is an export, and otherwise its subdirectories that are, in name order.
// Those are the batches of a quarantine, of which a hidden one is still being written.
func findExports(directory string) (paths []string, err error) {
	hasManifest := func(path string) (bool, error) {
		_, err := os.Stat(filepath.Join(path, export.ManifestName))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			return false, nil
		}
		return err == nil, err
	}
	if isExport, err := hasManifest(directory); isExport || err != nil {
		return []string{directory}, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var otherPaths []string
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") || entry.Name() == "lost+found" {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		if isExport, err := hasManifest(path); err != nil {
			return nil, err
		} else if isExport {
			paths = append(paths, path)
		} else if entry.IsDir() {
			otherPaths = append(otherPaths, path)
		}
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s is neither an export nor a quarantine: it has no %s, nor have its subdirectories", directory, export.ManifestName)
	} else if len(otherPaths) > 0 {
		return nil, fmt.Errorf("%s has no %s, unlike %s; move it out of %s, or import the others one by one",
			otherPaths[0], export.ManifestName, paths[0], directory)
	}
	return paths, nil
}

// openRegularFile opens path within directory, which no symbolic link may leave.
func openRegularFile(directory, path string) (*os.File, int64, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, 0, err
	}
	defer root.Close()
	// Without O_NONBLOCK, a named pipe would block the call.
	file, err := root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%q is not a regular file", path)
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// fileContent is the content of an object of an export.
type fileContent struct{ *os.File }

func (c fileContent) OpenRange(offset, length int64) (io.ReadSeeker, error) {
	return io.NewSectionReader(c.File, offset, length), nil
}

// openContent also completes a manifest line of the first release, which has no ETag.
func openContent(directory string, entry *export.ManifestEntry) (Content, error) {
	file, size, err := openRegularFile(directory, entry.Path)
	if err != nil {
		return nil, err
	}
	if size != entry.Size {
		err = fmt.Errorf(`%q has %d bytes, but "size" in the manifest is %d`, entry.Path, size, entry.Size)
	} else if entry.ETag == "" {
		err = computeETag(entry, file)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return fileContent{file}, nil
}

// readListFile calls read with the list that has name in directory, unless there is none.
func readListFile(directory, name string, read func(list io.Reader) error) error {
	file, _, err := openRegularFile(directory, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = errors.Join(read(file), file.Close())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(directory, name), err)
	}
	return nil
}
