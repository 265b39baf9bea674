package replica

import "context"

// VerifiedPerRecord is how many tombstones a TombstoneVerifier handles at the cost of collecting one.
const VerifiedPerRecord = 32

// TombstoneVerifier takes consecutive entries of one key space that are tombstones, and returns
// the keys of those that it cannot show to be committed, in the same order. It must not retain the slice.
type TombstoneVerifier func(tombstones []Entry) (uncommitted []string, err error)

// LocalLister keeps the member's listings from stepping over tombstones.
type LocalLister interface {
	// HideTombstones passes each new run of many tombstones to findUncommitted, and removes the
	// committed ones from listings until they change. It keeps the others for its next call.
	// Calls must not overlap.
	HideTombstones(ctx context.Context, findUncommitted TombstoneVerifier) error
}
