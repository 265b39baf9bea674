package readplan

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

const millisecond = time.Millisecond

// makeSources returns a local source and peers.
func makeSources(estimates ...replica.ReadEstimate) (sources []Source) {
	for member, estimate := range estimates {
		sources = append(sources, Source{ReadEstimate: estimate, Member: member, IsLocal: member == 0})
	}
	return sources
}

func TestChoiceOfMembers(t *testing.T) {
	type estimate = replica.ReadEstimate
	slow, seeking := estimate{TimePerMiB: 35 * millisecond}, estimate{TimePerRead: 8 * millisecond, TimePerMiB: millisecond}
	cached := estimate{IsCached: true}
	for name, test := range map[string]struct {
		estimates []estimate
		length    int64
		expected  []int
	}{
		"equal disks":                 {[]estimate{slow, slow}, 300_000, []int{0}},
		"shorter queue":               {[]estimate{{Wait: 30 * millisecond}, {Wait: 20 * millisecond}, {}}, 1, []int{2}},
		"slightly shorter long queue": {[]estimate{{Wait: 900 * millisecond}, {Wait: 800 * millisecond}}, 1, []int{0}},
		"peer's cache, slow disk":     {[]estimate{slow, slow, cached}, 8 << 20, []int{2}},
		"peer's cache, fast disk":     {[]estimate{{TimePerMiB: millisecond / 2}, cached}, 8 << 20, []int{0}},
		"parts in two caches": {
			[]estimate{slow, {TimePerMiB: time.Second, CachedPieces: 0b0011}, {TimePerMiB: time.Second, CachedPieces: 0b1000}},
			1_000_000, []int{1, 0, 2},
		},
		"large tile":                  {[]estimate{slow, slow, slow}, 8 << 20, []int{0, 1, 2}},
		"large tile, disks that seek": {[]estimate{seeking, seeking}, 8 << 20, []int{0}},
		"disk that was slow long ago": {[]estimate{{IsOutdated: true, TimePerRead: time.Second}, {}}, 1, []int{0}},
		"the same, large tile":        {[]estimate{{IsOutdated: true, TimePerRead: time.Second}, {}}, 1 << 20, []int{1}},
	} {
		var members []int
		for _, part := range Divide(makeSources(test.estimates...), 0, test.length) {
			members = append(members, part.Member)
		}
		require.Equal(t, test.expected, members, name)
	}
}

func TestSlowLinkOutweighsAPeersCache(t *testing.T) {
	sources := makeSources(replica.ReadEstimate{TimePerRead: 10 * millisecond}, replica.ReadEstimate{IsCached: true})
	require.Equal(t, 1, SelectBest(sources, 1<<20).Member)
	sources[1].LinkTimePerMiB = 8 * millisecond
	require.Equal(t, 0, SelectBest(sources, 1<<20).Member)
}

func TestPartsCoverExactlyTheRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawTime := func() time.Duration { return time.Duration(random.Int64N(1e9) >> random.IntN(31)) }
	for range 10_000 {
		estimates := make([]replica.ReadEstimate, 1+random.IntN(7))
		for index := range estimates {
			estimates[index] = replica.ReadEstimate{Wait: drawTime(), TimePerRead: drawTime(), TimePerMiB: drawTime()}
			estimates[index].CachedPieces = random.Uint64() << random.IntN(200)
		}
		offset, length := random.Int64N(1<<20), 1+random.Int64N(8<<20)
		next := offset
		for _, part := range Divide(makeSources(estimates...), offset, length) {
			require.Equal(t, next, part.Offset)
			require.Positive(t, part.Length)
			next += part.Length
		}
		require.Equal(t, offset+length, next)
	}
}

func TestSplitRangeCoversExactlyTheRange(t *testing.T) {
	require.Equal(t, []Part{{Offset: 5, Length: 10}, {Offset: 15, Length: 10}, {Offset: 25, Length: 1}},
		SplitRange(Source{}, 5, 21, 10))
}
