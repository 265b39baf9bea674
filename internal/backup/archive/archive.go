package archive

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"plenum/internal/backup/target"
	"plenum/internal/wire"
)

// ErrNoBackup means that a target has no marker.
var ErrNoBackup = errors.New("there is no backup")

// copyPrefixes precede the name of a file and that of its copy.
var copyPrefixes = [...]string{"", copyDirectory}

// Archive is the backup in one target. It is safe for concurrent use.
type Archive struct {
	store target.Store
	codec envelopeCodec
	// checksCopies is set by Catalog.StartCopyChecks.
	checksCopies bool
	// ReportRedundancyLoss gets each fault of a file that another one replaces.
	ReportRedundancyLoss func(error)
}

// marker identifies a backup. Its content is constant, so that it can be recreated by hand.
type marker struct {
	Format int `json:"format"`
}

// Open returns the backup in store, or ErrNoBackup.
func Open(ctx context.Context, store target.Store) (*Archive, error) {
	a := &Archive{store: store, codec: newEnvelopeCodec(), ReportRedundancyLoss: func(error) {}}
	if err := a.checkMarker(ctx); err != nil {
		return nil, err
	}
	return a, nil
}

func (a *Archive) checkMarker(ctx context.Context) error {
	var found marker
	err := a.readEitherCopy(markerName, func(name string) error {
		data, err := a.store.Read(ctx, name)
		if err == nil && (json.Unmarshal(data, &found) != nil || found.Format <= 0) {
			return contentError{errors.New(`expected {"format": NUMBER}`)}
		}
		return err
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w in %s: it lacks the file %s", ErrNoBackup, a.store, markerName)
	case err != nil:
		return err
	case found.Format != FormatVersion:
		return fmt.Errorf("the backup in %s has format %d, and this release reads format %d: use a newer release", a.store, found.Format, FormatVersion)
	}
	return nil
}

// Create starts a backup in store, which must be empty.
func Create(ctx context.Context, store target.Store) (*Archive, error) {
	err := store.List(ctx, "", "", func(name string, _ int64) error {
		return fmt.Errorf("%s has no backup but is not empty: it has %q; choose an empty directory or prefix", store, name)
	})
	if err != nil {
		return nil, err
	}
	a := &Archive{store: store}
	if err := a.createBothCopies(ctx, markerName, fmt.Appendf(nil, "{\"format\": %d}\n", FormatVersion)); err != nil {
		return nil, err
	}
	return Open(ctx, store)
}

// String returns the location of the backup.
func (a *Archive) String() string { return a.store.String() }

// NewID returns a random number.
func NewID() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return binary.BigEndian.Uint64(random[:])
}

// contentError is a fault in the bytes of a file.
type contentError struct{ error }

// isFileFault reports whether err concerns one file, unlike a refused credential or an unreachable store.
func isFileFault(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) || errors.As(err, new(contentError))
}

// readEitherCopy returns ErrDamaged if read finds a fault in both copies. That error is also fs.ErrNotExist if both are absent.
func (a *Archive) readEitherCopy(name string, read func(name string) error) error {
	err := read(name)
	if err == nil && !a.checksCopies || err != nil && !isFileFault(err) {
		return err
	}
	copyName := copyDirectory + name
	switch copyError := read(copyName); {
	case copyError == nil && err != nil:
		a.ReportRedundancyLoss(errors.New(describeFault(name, err)))
		return nil
	case !isFileFault(copyError):
		return copyError
	case err == nil:
		a.ReportRedundancyLoss(errors.New(describeFault(copyName, copyError)))
		return read(name) // The failed read may have overwritten the result.
	default:
		description := describeFault(name, err) + ", and " + describeFault(copyName, copyError)
		return damageError{description, errors.Is(err, fs.ErrNotExist) && errors.Is(copyError, fs.ErrNotExist)}
	}
}

func describeFault(name string, err error) string {
	if errors.Is(err, fs.ErrNotExist) {
		return name + " is missing"
	}
	return fmt.Sprintf("%s is unreadable (%v)", name, err)
}

type damageError struct {
	description string
	isAbsent    bool
}

func (e damageError) Error() string { return e.description }

func (e damageError) Is(other error) bool {
	return other == ErrDamaged || other == fs.ErrNotExist && e.isAbsent
}

func (a *Archive) readEnvelope(ctx context.Context, name string, header *Header, body wire.Message) error {
	return a.readEitherCopy(name, func(copyName string) error {
		data, err := a.store.Read(ctx, copyName)
		if err != nil {
			return err
		} else if err := a.codec.decodeEnvelope(name, data, header, body); err != nil {
			return contentError{err}
		}
		return nil
	})
}

// createBothCopies takes an existing file for the result of its own earlier attempt.
func (a *Archive) createBothCopies(ctx context.Context, name string, data []byte) error {
	for _, prefix := range copyPrefixes {
		if err := a.store.Create(ctx, prefix+name, data); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

func (a *Archive) createEnvelope(ctx context.Context, name string, header *Header, body wire.Message) error {
	data, err := a.codec.encodeEnvelope(name, header, body)
	if err != nil {
		return err
	}
	return a.createBothCopies(ctx, name, data)
}

// listNumbers returns the numbers above after of the files in directory or its copy, ascending.
func (a *Archive) listNumbers(ctx context.Context, directory string, after uint64) (numbers []uint64, _ error) {
	for _, prefix := range copyPrefixes {
		err := a.store.List(ctx, prefix+directory, getNumberedName(prefix+directory, after), func(name string, _ int64) error {
			number, err := strconv.ParseUint(strings.TrimPrefix(name, prefix+directory), 10, 64)
			if err == nil && name == getNumberedName(prefix+directory, number) {
				numbers = append(numbers, number)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), nil
}
