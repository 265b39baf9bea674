package store

import (
	"context"
	"errors"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// beginCollection is the first part of both steps of tombstone collection.
func (t *transaction) beginCollection(tombstones []record.KeyVersion) error {
	if !t.voting {
		return replica.ErrNotVoting
	}
	for _, tombstone := range tombstones {
		t.store.committer.collected.add(tombstone.Key, tombstone.Version.Time, t.state.ClockFloor)
		t.state.ClockFloor = max(t.state.ClockFloor, tombstone.Version.Time)
	}
	return nil
}

// Confirm implements replica.Replica.
func (s *Store) Confirm(ctx context.Context, request *replica.ConfirmRequest) (*replica.ConfirmReply, error) {
	return serve(s, &replica.ConfirmReply{}, func(reply *replica.ConfirmReply) error {
		return s.updateKeys(ctx, request.Tombstones, func(t *transaction) error {
			if err := t.beginCollection(request.Tombstones); err != nil {
				return err
			}
			t.state.DiskEpoch.Counter++
			reply.Epoch = t.state.DiskEpoch
			return nil
		}, func(t *transaction, index int, current *schema.Entry) {
			switch version := request.Tombstones[index].Version; {
			case !current.IsCountable(), !current.Version.IsZero() && current.Version.Less(version):
				reply.Refused = append(reply.Refused, index)
			case current.Version == version && current.Tombstone && !current.Confirmed && t.admitCollection(current):
				next := *current
				next.Confirmed, next.Provisional = true, false
				s.predecessors.observeChange(current, &next)
				t.put(current, next)
			}
		})
	})
}

// Purge implements replica.Replica.
func (s *Store) Purge(ctx context.Context, request *replica.PurgeRequest) (*replica.Header, error) {
	return serve(s, &replica.Header{}, func(*replica.Header) error {
		return s.updateKeys(ctx, request.Tombstones, func(t *transaction) error {
			if err := t.beginCollection(request.Tombstones); err != nil {
				return err
			}
			t.state.MinEpochs.Merge(&request.MinEpochs)
			return nil
		}, func(t *transaction, index int, current *schema.Entry) {
			if current.Tombstone && current.Version == request.Tombstones[index].Version && t.admitCollection(current) {
				t.put(current, current.WithoutRecord())
			}
		})
	})
}

// Drop implements replica.LocalRecovery. It also removes a suspect mark with that version.
func (s *Store) Drop(records []record.KeyVersion) error {
	return s.updateKeys(context.Background(), records, func(t *transaction) error {
		if t.voting {
			return errors.New("a voting member must not drop records")
		}
		return nil
	}, func(t *transaction, index int, current *schema.Entry) {
		switch records[index].Version {
		case record.Version{}:
		case current.Version:
			t.put(current, current.WithoutRecord())
			t.uncoverPeers()
		case current.Suspect:
			next := *current
			next.Suspect, next.SuspectAfterLoss = record.Version{}, false
			t.put(current, next)
		}
	})
}

// ScanTombstones implements replica.LocalMaintenance.
func (s *Store) ScanTombstones(start record.Version, limit int, visit func(version record.Version, key []byte)) error {
	if err := s.acquireReference(); err != nil {
		return err
	}
	defer s.releaseReference()
	return s.index.ScanTombstones(start, limit, visit)
}

// TakeNewTombstones implements replica.LocalMaintenance.
func (s *Store) TakeNewTombstones() (lowest record.Version, highest [record.MaxMembers]record.Version) {
	return s.index.TakeNewTombstones()
}
