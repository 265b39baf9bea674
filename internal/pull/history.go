package pull

import (
	"context"
	"errors"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// A version that becomes noncurrent keeps its content, under the key of its history record. This file lets a member
// that missed such a move keep its copy of the content too.

// minSharedBytes is the size up to which a store copies a body instead of sharing it.
const minSharedBytes = 16 << 10

// pullReplacedVersions stores the donor's history records of the local versions that items replace, while those can
// still share their content. It never creates one by itself, because the version may have been deleted and purged.
// What it cannot store is left to the pass.
func (s *Session) pullReplacedVersions(ctx context.Context, target replica.Applier, items []replica.Item) error {
	keys, err := s.selectReplacedVersions(items)
	if err != nil {
		return err
	}
	// This session neither defers blobs, which are already here, nor counts its fetches as progress.
	session := &Session{puller: s.puller, Member: s.Member, Peer: s.Peer, IsCurrent: s.IsCurrent, isSidePass: true}
	for len(keys) > 0 {
		reply, err := session.Fetch(ctx, replica.FetchRequest{Keys: keys, OmitsSharedBodies: true})
		if err != nil {
			return err
		}
		keys = keys[len(reply.Items):]
		if _, _, err = session.Apply(ctx, target, reply); err != nil && !isNoSpace(err) {
			return err
		}
	}
	return nil
}

// selectReplacedVersions returns the missing history keys of the large local versions that items replace.
func (s *Session) selectReplacedVersions(items []replica.Item) (historyKeys []string, err error) {
	var successors []*replica.Item
	var keys []string
	for index := range items {
		if item := &items[index]; item.Key[0] == record.ObjectKeySpace && item.IsVersionedWrite() {
			successors, keys = append(successors, item), append(keys, item.Key)
		}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	var candidates []string
	err = s.puller.target.LookupAll(keys, func(index int, local *replica.LocalEntry) {
		successor := successors[index]
		if local.IsLive() && local.Size > minSharedBytes && local.Version.Less(successor.Version) &&
			local.GetContentVersion() != successor.GetContentVersion() {
			candidates = append(candidates, record.GetHistoryKey(keys[index], local.GetVersionID()))
		}
	})
	if err != nil || len(candidates) == 0 {
		return nil, err
	}
	err = s.puller.target.LookupAll(candidates, func(index int, local *replica.LocalEntry) {
		if local.Version.IsZero() {
			historyKeys = append(historyKeys, candidates[index])
		}
	})
	return historyKeys, err
}

func isNoSpace(err error) bool {
	_, isRefusal := errors.AsType[noSpaceError](err)
	return isRefusal
}
