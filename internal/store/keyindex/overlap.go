package keyindex

import (
	"sync"

	"plenum/internal/store/commitlog"
)

// minOverlappedChanges is the size of a frame from which sorting and encoding its entries is worth a goroutine.
const minOverlappedChanges = 64

// PrepareDuring runs appendFrame, and meanwhile does the part of Publish that has no effect on the
// index. It is a write. Unless it returns an error, the next write must be the Publish of f.
func (x *Index) PrepareDuring(f *commitlog.Frame, appendFrame func() error) error {
	if len(f.Changes) < minOverlappedChanges {
		return appendFrame()
	}
	var u *update
	var encoding sync.WaitGroup
	encoding.Go(func() { u = x.prepareUpdate(f) })
	err := appendFrame()
	if encoding.Wait(); err != nil {
		u.discard()
		return err
	}
	x.prepared = u
	return nil
}

// takePrepared returns the result of prepareUpdate for f.
func (x *Index) takePrepared(f *commitlog.Frame) (u *update) {
	if u, x.prepared = x.prepared, nil; u == nil {
		u = x.prepareUpdate(f)
	}
	return u
}
