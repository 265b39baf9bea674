package store

import (
	"context"

	"plenum/internal/record"
	"plenum/internal/store/bodies"
	"plenum/internal/store/schema"
)

// RecheckDamage implements replica.LocalMaintenance.
func (s *Store) RecheckDamage(ctx context.Context, key string) (missing []record.Blob, err error) {
	if err := s.acquireReference(); err != nil {
		return nil, err
	}
	defer s.releaseReference()
	e := new(schema.Entry)
	if err := s.index.GetEntry(key, e); err != nil || !e.Damaged {
		return nil, err
	}
	_, err = readUnlessStalled(ctx, s, e, struct{}{}, func(ctx context.Context, _ *struct{}) error {
		if len(e.Blobs) == 0 {
			return s.unmarkIfReadable(ctx, e)
		}
		for _, blob := range e.Blobs {
			if err := s.blobs.RestoreIfIntact(ctx, blob); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || len(e.Blobs) == 0 {
		return nil, err
	}
	return s.unmarkIfComplete(ctx, e)
}

func (s *Store) unmarkIfReadable(ctx context.Context, e *schema.Entry) error {
	if !e.HasDamageMark() {
		return nil // The loss ends when its file is back.
	}
	s.files.Forget(e.Location.File) // The descriptor may be from before a remount.
	if _, err := s.readBodyDirectly(ctx, e, true, new([]byte)); bodies.IsDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	return s.updateKeys(ctx, []record.KeyVersion{e.KeyVersion()}, nil, func(t *transaction, _ int, current *schema.Entry) {
		if current.HasSameBody(e) && current.HasDamageMark() {
			t.putUnmarked(current, current.Location)
		}
	})
}
