package store

import (
	"context"
	"errors"
	"fmt"

	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// List implements replica.Replica.
func (s *Store) List(_ context.Context, request *replica.ListRequest) (*replica.ListReply, error) {
	return serve(s, &replica.ListReply{}, func(reply *replica.ListReply) error {
		if request.Prefix == "" {
			return errors.New("list: the prefix is empty")
		}
		if guard := request.Guard; guard != nil {
			var held schema.Entry
			if err := s.index.GetEntry(guard.Key, &held); err != nil {
				return err
			}
			if held.Version.Less(guard.Version) {
				return fmt.Errorf("key %q has version %s, below %s: %w", guard.Key, held.Version, guard.Version, replica.ErrGuardFailed)
			}
		}
		return s.index.ReadPage(request, reply)
	})
}

// HideTombstones implements replica.LocalLister.
func (s *Store) HideTombstones(ctx context.Context, findUncommitted replica.TombstoneVerifier) error {
	if err := s.acquireReference(); err != nil {
		return err
	}
	defer s.releaseReference()
	return s.index.HideTombstones(ctx, findUncommitted)
}
