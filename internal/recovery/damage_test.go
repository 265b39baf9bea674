package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The first letter of entries is the local one.
func TestResolveDamage(t *testing.T) {
	for _, test := range []struct {
		disks, entries string
		expected       Resolution
		expectedTime   uint64
	}{
		{"VVV", "d.=", ResolutionPull, localTime},
		{"VVV", "d>=", ResolutionPull, localTime + 1},
		{"VVI", "d.=", ResolutionPull, localTime},
		{"VI-", "d=.", ResolutionWait, 0},
		{"VVS", "d.=", ResolutionWait, 0},
		{"VVV", "d<.", ResolutionRevert, localTime - 1},
		{"VV-", "d<.", ResolutionWait, localTime - 1},
		{"VVI", "d..", ResolutionWait, 0},
		{"VVV", "dd.", ResolutionWait, 0},
		{"VVV", "?d?", ResolutionWait, 0},
		{"VVVVV", "?d???", ResolutionRevert, 0},
		{"VVVVR", "?d???", ResolutionWait, 0},
		{"VVR", "?d?", ResolutionWait, 0},
		{"VVS", "??=", ResolutionWait, 0},
		{"VVVVV", "?dd??", ResolutionWait, 0},
		{"VVVV-", "?d??.", ResolutionWait, 0},
	} {
		entries := newEntries(test.entries)
		decision := newView(test.disks).ResolveDamage(entries[0], entries, 0)
		require.Equal(t, test.expected, decision.Resolution, "%+v", test)
		require.Equal(t, test.expectedTime, decision.Version.Time, "%+v", test)
	}
}
