package export

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path"
	"strconv"
	"sync"
	"time"

	"plenum/internal/catalog"
)

// ContentError means that an object could not be read. The Writer remains usable.
type ContentError struct{ error }

func (e ContentError) Unwrap() error { return e.error }

// Destination is the directory that a Writer fills. Paths are relative to it.
type Destination interface {
	MkdirAll(path string) error
	// Create fails with fs.ErrExist instead of replacing a file or a directory.
	Create(path string) (io.WriteCloser, error)
	// IsFile reports whether path exists and is not a directory.
	IsFile(path string) bool
	Remove(path string) error
	SetModificationTime(path string, modified time.Time) error
	// Close makes all closed files, and all directories, durable.
	Close() error
}

// Writer fills one Destination. It never replaces a file. Calls of WriteFile may overlap.
type Writer struct {
	destination Destination
	mutex       sync.Mutex
	// lists has the open JSON Lines files by name.
	lists       map[string]listFile
	recordCount int
	// isDirectory is nil unless the destination has the files of an earlier Writer.
	isDirectory func(path string) bool
}

type listFile struct {
	file   io.Closer
	buffer *bufio.Writer
}

// NewWriter creates directory, which must be absent, or empty but for lost+found.
func NewWriter(directory string) (*Writer, error) {
	if err := createEmptyDirectory(directory); err != nil {
		return nil, err
	}
	destination, err := openRootDestination(directory)
	if err != nil {
		return nil, err
	}
	return NewDestinationWriter(destination)
}

// NewDestinationWriter creates the manifest in destination, which must be empty. After an error, destination is closed.
func NewDestinationWriter(destination Destination) (*Writer, error) {
	w := &Writer{destination: destination, lists: map[string]listFile{}}
	if err := w.openList(ManifestName); err != nil {
		return nil, errors.Join(err, destination.Close())
	}
	return w, nil
}

func (w *Writer) openList(name string) error {
	if _, isOpen := w.lists[name]; isOpen {
		return nil
	}
	file, err := w.destination.Create(name)
	if err == nil {
		w.lists[name] = listFile{file, bufio.NewWriter(file)}
	}
	return err
}

func (w *Writer) appendLine(name string, entry any) error {
	line, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.openList(name); err != nil {
		return err
	}
	_, err = w.lists[name].buffer.Write(append(line, '\n'))
	return err
}

// File is an object with its location in an export.
type File struct {
	bucket string
	object *catalog.Object
	// names are those of its directories and its own, and listName that of the list with its line.
	names    []string
	listName string
}

// NewObjectFile returns the file of a current object.
func NewObjectFile(bucket string, object *catalog.Object) File {
	return File{bucket, object, encodeKey(bucket + "/" + object.Key), ManifestName}
}

// NewVersionFile returns the file of a noncurrent version. That of a delete marker is empty.
func NewVersionFile(bucket string, object *catalog.Object) File {
	return File{bucket, object, encodeKey(versionDirectoryName + "/" + bucket + "/" + object.Key + "/" + object.VersionID.String()), VersionListName}
}

// WriteObject is WriteFile for a current object.
func (w *Writer) WriteObject(bucket string, object *catalog.Object, content io.Reader) error {
	return w.WriteFile(NewObjectFile(bucket, object), content)
}

// WriteFile stores one object. If it fails, it leaves no partial file.
func (w *Writer) WriteFile(file File, content io.Reader) error {
	filePath, err := w.writeFile(file.names, content)
	if err != nil {
		return err
	}
	return w.listFile(filePath, file)
}

// listFile completes file, whose content is at filePath.
func (w *Writer) listFile(filePath string, file File) error {
	if err := w.destination.SetModificationTime(filePath, file.object.Modified); err != nil {
		return err
	}
	entry, err := NewManifestEntry(filePath, file.bucket, file.object)
	if err != nil {
		return err
	}
	return w.appendLine(file.listName, entry)
}

// WriteRecord stores the content of entry, sets entry.Path, and then adds entry to the record list.
// The reads of content may update entry.
func (w *Writer) WriteRecord(entry *RecordEntry, content io.Reader) (err error) {
	if w.recordCount++; entry.Size > 0 {
		if entry.Path, err = w.writeFile([]string{recordDirectoryName, strconv.Itoa(w.recordCount)}, content); err != nil {
			return err
		}
	}
	return w.appendLine(RecordListName, entry)
}

// WriteBuckets creates the directory of each bucket, and the list of their settings.
func (w *Writer) WriteBuckets(buckets []catalog.StoredBucket) error {
	for _, bucket := range buckets {
		if err := errors.Join(w.destination.MkdirAll(bucket.Name), w.appendLine(BucketListName, NewBucketEntry(bucket))); err != nil {
			return err
		}
	}
	return w.openList(BucketListName)
}

// writeFile stores content in the file that names selects, and returns its path. If it fails, it leaves no partial file.
func (w *Writer) writeFile(names []string, content io.Reader) (string, error) {
	file, filePath, err := w.createFile(names)
	if err != nil {
		return "", err
	}
	if _, isInMemory := content.(*bytes.Reader); !isInMemory {
		content = contentReader{content}
	}
	_, err = io.Copy(file, content)
	if err = errors.Join(err, file.Close()); err != nil {
		return "", errors.Join(err, w.destination.Remove(filePath))
	}
	return filePath, nil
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

// resolveDirectory returns the path of the directory with names, each marked if a file has taken it, or had for an earlier Writer.
func (w *Writer) resolveDirectory(names []string) (directory string) {
	for _, name := range names {
		directory = path.Join(directory, name)
		if w.destination.IsFile(directory) || w.isDirectory != nil && w.isDirectory(directory+conflictMarker) {
			directory += conflictMarker
		}
	}
	return directory
}

// createFile creates the directories and the file that names lists.
func (w *Writer) createFile(names []string) (io.WriteCloser, string, error) {
	directory, fileName := path.Join(names[:len(names)-1]...), names[len(names)-1]
	if w.isDirectory != nil {
		directory = w.resolveDirectory(names[:len(names)-1])
	}
	filePath := path.Join(directory, fileName)
	file, err := w.destination.Create(filePath)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		// A concurrent call may take a name after it has been resolved.
		for err = w.destination.MkdirAll(directory); err != nil; err = w.destination.MkdirAll(directory) {
			resolved := w.resolveDirectory(names[:len(names)-1])
			if resolved == directory {
				return nil, "", err
			}
			directory = resolved
		}
		filePath = path.Join(directory, fileName)
		file, err = w.destination.Create(filePath)
	}
	if errors.Is(err, fs.ErrExist) {
		filePath += conflictMarker
		file, err = w.destination.Create(filePath)
	}
	return file, filePath, err
}

// Close makes all written files durable.
func (w *Writer) Close() (err error) {
	for _, list := range w.lists {
		err = errors.Join(err, list.buffer.Flush(), list.file.Close())
	}
	return errors.Join(err, w.destination.Close())
}
