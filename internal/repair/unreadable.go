package repair

import (
	"context"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// markUnreadableBlobs lets a certifying pass end although no member has supplied the blobs of some
// records, which the donor does not report as damaged. It returns those of keys that have no blobs.
func (s *session) markUnreadableBlobs(ctx context.Context, keys []string) (remaining []string, err error) {
	if !s.marksDamage {
		return keys, nil
	}
	var suspects []record.KeyVersion
	for len(keys) > 0 {
		reply, err := s.fetch(ctx, replica.FetchRequest{Keys: keys})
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
	return remaining, s.repairer.markSuspect(suspects)
}
