// Package export writes objects to plain files, one directory per bucket.
package export

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"plenum/internal/catalog"
)

// ManifestName is not a valid bucket name, so no bucket's directory can take it.
const ManifestName = "_manifest.jsonl"

// manifestEntry is one line of the manifest.
type manifestEntry struct {
	Path     string            `json:"path"`
	Bucket   string            `json:"bucket"`
	Key      string            `json:"key"`
	Size     int64             `json:"size"`
	Modified time.Time         `json:"modified"`
	Headers  map[string]string `json:"headers,omitempty"`
}

// ContentError means that an object could not be read. The Writer remains usable.
type ContentError struct{ error }

// Writer fills one output directory. All its file operations go through an
// os.Root, so no key can reach outside. It never replaces a file.
type Writer struct {
	root     *os.Root
	manifest *os.File
	buffer   *bufio.Writer
}

// NewWriter creates directory, which must be absent or empty.
func NewWriter(directory string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(directory); err != nil {
		return nil, err
	} else if len(entries) > 0 {
		return nil, fmt.Errorf("output directory %s is not empty", directory)
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	manifest, err := root.Create(ManifestName)
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return &Writer{root: root, manifest: manifest, buffer: bufio.NewWriter(manifest)}, nil
}

// WriteObject stores one object. If it fails, it leaves no partial file.
func (w *Writer) WriteObject(bucket string, object *catalog.Object, content io.Reader) error {
	file, filePath, err := w.createFile(encodeKey(bucket + "/" + object.Key))
	if err != nil {
		return err
	}
	_, err = io.Copy(file, contentReader{content})
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, w.root.Remove(filePath))
	}
	if err := w.root.Chtimes(filePath, time.Time{}, object.Modified); err != nil {
		return err
	}
	entry := manifestEntry{filePath, bucket, object.Key, object.Size, object.Modified.UTC(), map[string]string{}}
	for _, header := range object.Headers {
		entry.Headers[header.Name] = header.Value
	}
	return json.NewEncoder(w.buffer).Encode(entry)
}

// contentReader tells read errors from write errors.
type contentReader struct{ io.Reader }

func (r contentReader) Read(output []byte) (int, error) {
	count, err := r.Reader.Read(output)
	if err != nil && err != io.EOF {
		err = ContentError{err}
	}
	return count, err
}

// createFile creates the directories and the file that names lists.
func (w *Writer) createFile(names []string) (*os.File, string, error) {
	directory, fileName := path.Join(names[:len(names)-1]...), names[len(names)-1]
	if w.root.MkdirAll(directory, 0o755) != nil {
		directory = ""
		for _, name := range names[:len(names)-1] {
			directory = path.Join(directory, name)
			if info, err := w.root.Lstat(directory); err == nil && !info.IsDir() {
				directory += conflictMarker
			}
		}
		if err := w.root.MkdirAll(directory, 0o755); err != nil {
			return nil, "", err
		}
	}
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	filePath := path.Join(directory, fileName)
	file, err := w.root.OpenFile(filePath, flags, 0o644)
	if errors.Is(err, fs.ErrExist) {
		filePath += conflictMarker
		file, err = w.root.OpenFile(filePath, flags, 0o644)
	}
	return file, filePath, err
}

// Close makes all written files durable.
func (w *Writer) Close() error {
	return errors.Join(w.buffer.Flush(), unix.Syncfs(int(w.manifest.Fd())), w.manifest.Close(), w.root.Close())
}
