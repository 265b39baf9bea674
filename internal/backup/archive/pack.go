package archive

import (
	"context"
	"errors"
	"io/fs"
)

// WritePack returns once the pack is durable.
func (a *Archive) WritePack(ctx context.Context, id PackID, content []byte) error {
	// The name is random, so an existing file is from an earlier attempt of this call.
	if err := a.store.Create(ctx, id.GetName(), content); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// ReadPack fills output from offset on, and returns fewer bytes only if the pack ends earlier. The caller must check each extent.
func (a *Archive) ReadPack(ctx context.Context, id PackID, output []byte, offset int64) ([]byte, error) {
	count, err := a.store.ReadAt(ctx, id.GetName(), output, offset)
	if isFileFault(err) {
		err = damageError{description: describeFault(id.GetName(), err)}
	}
	return output[:count], err
}

// PackSizes has the size of each pack in the target.
type PackSizes map[PackID]int64

// ListPacks returns all packs.
func (a *Archive) ListPacks(ctx context.Context) (PackSizes, error) {
	sizes := PackSizes{}
	return sizes, a.store.List(ctx, packDirectory, "", func(name string, size int64) error {
		if id, isValid := parsePackName(name); isValid {
			sizes[id] = size
		}
		return nil
	})
}

// CheckExtent returns ErrDamaged if the pack of extent is missing or too short.
func (s PackSizes) CheckExtent(extent *Extent) error {
	if size, exists := s[extent.Pack]; !exists {
		return damageError{description: extent.Pack.GetName() + " is missing"}
	} else if size < extent.GetEnd() {
		return NewExtentError(extent, true)
	}
	return nil
}

// NewExtentError returns the ErrDamaged for an extent that is beyond the end of its pack, or has a wrong checksum.
func NewExtentError(extent *Extent, isTruncated bool) error {
	if isTruncated {
		return damageError{description: extent.Pack.GetName() + " is truncated"}
	}
	return damageError{description: extent.Pack.GetName() + " has content with a wrong checksum"}
}
