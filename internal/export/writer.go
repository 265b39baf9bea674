package export

import (
	"bufio"
	"bytes"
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

// lostAndFoundName is the directory at the root of a new file system. No bucket can have that name.
const lostAndFoundName = "lost+found"

// ContentError means that an object could not be read. The Writer remains usable.
type ContentError struct{ error }

// Writer fills one output directory. All its file operations go through an
// os.Root, so no key can reach outside. It never replaces a file.
type Writer struct {
	root     *os.Root
	manifest *os.File
	buffer   *bufio.Writer
}

// NewWriter creates directory, which must be absent, or empty but for lost+found.
func NewWriter(directory string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Name() != lostAndFoundName {
			return nil, fmt.Errorf("output directory %s is not empty: it has %q", directory, entry.Name())
		}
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
	entry, err := newManifestEntry(filePath, bucket, object)
	if err != nil {
		return err
	}
	return json.NewEncoder(w.buffer).Encode(entry)
}

// WriteBuckets creates the directory of each bucket, and the list of their settings.
func (w *Writer) WriteBuckets(buckets []catalog.StoredBucket) error {
	var list bytes.Buffer
	for _, bucket := range buckets {
		err := errors.Join(w.root.Mkdir(bucket.Name, 0o755), json.NewEncoder(&list).Encode(newBucketEntry(bucket)))
		if err != nil {
			return err
		}
	}
	return w.root.WriteFile(BucketListName, list.Bytes(), 0o644)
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
