package export

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/atomicfile"
	"plenum/internal/store/filesystem"
)

// ResumableWriter is a Writer that can continue after an interruption. It writes the lists anew, and keeps the files that are intact.
type ResumableWriter struct {
	*Writer
	directory  string
	root       *os.Root
	isResuming bool
}

// NewResumableWriter takes an empty directory, as NewWriter does, or one in which a writer with the same label has not finished.
func NewResumableWriter(directory, label string) (*ResumableWriter, error) {
	incompletePath := filepath.Join(directory, IncompleteName)
	previousLabel, err := os.ReadFile(incompletePath)
	w := &ResumableWriter{directory: directory, isResuming: err == nil && len(previousLabel) > 0}
	if w.isResuming {
		err = prepareResumption(directory, strings.TrimSpace(string(previousLabel)), label)
	} else if err = createEmptyDirectory(directory); err == nil {
		err = atomicfile.WriteFile(incompletePath, []byte(label+"\n"))
	}
	if err != nil {
		return nil, err
	}
	destination, err := openRootDestination(directory)
	if err != nil {
		return nil, err
	}
	w.root = destination.root
	if w.Writer, err = NewDestinationWriter(destination); err == nil && w.isResuming {
		w.isDirectory = func(path string) bool {
			info, err := w.root.Lstat(path)
			return err == nil && info.IsDir()
		}
	}
	return w, err
}

func prepareResumption(directory, previousLabel, label string) error {
	if previousLabel != label {
		return fmt.Errorf("%s has an unfinished copy of something else: %.500q; continue that, or choose an empty directory", directory, previousLabel)
	} else if _, err := os.Lstat(filepath.Join(directory, strings.ToLower(IncompleteName))); err == nil {
		// The file of one key could be taken for a damaged file of another.
		return fmt.Errorf("cannot continue in %s, because its file system ignores the case of names; choose an empty directory", directory)
	}
	for _, name := range []string{ManifestName, BucketListName, VersionListName} {
		if err := os.Remove(filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// KeepFile lists file if it exists and isIntact accepts it. Otherwise it makes room for WriteFile.
func (w *ResumableWriter) KeepFile(file File, isIntact func(content io.Reader) bool) (bool, error) {
	if !w.isResuming {
		return false, nil
	}
	names := file.names
	filePath := path.Join(w.resolveDirectory(names[:len(names)-1]), names[len(names)-1])
	if !w.destination.IsFile(filePath) {
		if filePath += conflictMarker; !w.destination.IsFile(filePath) {
			return false, nil
		}
	}
	content, err := w.root.Open(filePath)
	if err != nil {
		return false, err
	}
	defer content.Close()
	if !isIntact(content) {
		return false, w.destination.Remove(filePath)
	}
	return true, w.listFile(filePath, file)
}

// Finish is Close, and then marks the directory as complete.
func (w *ResumableWriter) Finish() error {
	if err := w.Close(); err != nil {
		return err
	}
	return errors.Join(os.Remove(filepath.Join(w.directory, IncompleteName)), filesystem.SyncDirectory(vfs.Default, w.directory))
}
