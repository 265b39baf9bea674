package pull

import (
	"context"
	"slices"
	"sync"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// MarkUnobtainable takes a suspect mark for each of damaged, which donor cannot supply, unless
// this member has that write or gets it from another voter. Those failures only cost marks.
func (s *Session) MarkUnobtainable(ctx context.Context, damaged []record.KeyVersion) error {
	puller := s.puller
	others := slices.DeleteFunc(puller.SelectPeers(Peer.IsVoter), func(member int) bool {
		return member == s.Member
	})
	missing, err := puller.selectMissing(damaged)
	// Each key is offered to the next voter in each round, and to the slow ones after all others.
	shares := map[string]int{}
	for index, write := range missing {
		shares[write.Key] = index
	}
	for round := 0; round < 2*len(others) && len(missing) > 0 && err == nil && !puller.IsDiskFull(ctx); round++ {
		keys := map[int][]string{}
		for _, write := range missing {
			member := others[(shares[write.Key]+round)%len(others)]
			keys[member] = append(keys[member], write.Key)
		}
		var pulls sync.WaitGroup
		for _, member := range others {
			pulls.Go(func() {
				if round < len(others) {
					s.pullFromOtherVoter(WithReplaceableDonor(ctx), member, keys[member])
				} else if puller.SelectSlowPeers().Contains(member) && !puller.SelectHungPeers().Contains(member) {
					s.pullFromOtherVoter(ctx, member, keys[member])
				}
			})
		}
		pulls.Wait()
		missing, err = puller.selectMissing(missing)
	}
	if err != nil {
		return err
	}
	return puller.MarkSuspect(missing)
}

func (s *Session) pullFromOtherVoter(ctx context.Context, member int, keys []string) {
	if len(keys) == 0 {
		return
	}
	if other := s.openOtherVoter(ctx, member); other != nil {
		_, _ = other.PullKeys(ctx, keys)
	}
}

// markUnreadableBlobs lets a certifying pass end although no member has supplied the blobs of some
// records, which the donor does not report as damaged. It returns those of keys that have no blobs.
func (s *Session) markUnreadableBlobs(ctx context.Context, keys []string) (remaining []string, err error) {
	if !s.MarksDamage {
		return keys, nil
	}
	var suspects []record.KeyVersion
	for len(keys) > 0 {
		reply, err := s.Fetch(ctx, replica.FetchRequest{Keys: keys})
		if err != nil {
			return nil, err
		}
		for index := range reply.Items {
			if item := &reply.Items[index]; len(item.Blobs) > 0 {
				suspects = append(suspects, record.KeyVersion{Key: item.Key, Version: item.GetHighestVersion()})
			} else {
				remaining = append(remaining, keys[index])
			}
		}
		keys = keys[len(reply.Items):]
	}
	return remaining, s.puller.MarkSuspect(suspects)
}
