package follower_test

import (
	"cmp"
	"context"
	"crypto/md5"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/backup/backuptest"
	"plenum/internal/catalog"
	"plenum/internal/testcluster"
)

func (h *harness) enableVersioning() {
	require.NoError(h.t, h.getCatalog().EnableVersioning(h.t.Context(), testcluster.NewRootCaller(), "tiles"))
}

// listClusterVersions returns the versions of each key of tiles, oldest first, without the markers that follow no object.
func (h *harness) listClusterVersions() map[string][]catalog.Object {
	page, err := h.getCatalog().ListVersions(h.t.Context(), testcluster.NewRootCaller(), "tiles", catalog.ListOptions{Limit: 1000}, catalog.VersionID{})
	require.NoError(h.t, err)
	versions := map[string][]catalog.Object{}
	for _, version := range slices.Backward(page.Items) {
		if earlier := versions[version.Key]; !version.IsDeleteMarker || len(earlier) > 0 && !earlier[len(earlier)-1].IsDeleteMarker {
			versions[version.Key] = append(earlier, version.Object)
		}
	}
	return versions
}

func (h *harness) listRestoredVersions(key string) []backuptest.RestoredObject {
	restored, err := h.tryRestore(h.target, time.Time{})
	require.NoError(h.t, err)
	newest, exists := restored.Objects["tiles/"+key]
	if !exists {
		if newest, exists = restored.Markers["tiles/"+key]; !exists {
			return nil
		}
	}
	return append(newest.Earlier, newest)
}

func TestCheckpointsHaveTheVersionsThatTheClusterLists(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithCluster(t, threeNodes, func(t *testing.T, h *harness) {
				random, keys := rand.New(rand.NewPCG(seed, 0)), []string{"a", "a\x01", "b"}
				h.put("tiles/a", "the null version")
				h.enableVersioning()
				for step := range 60 {
					key := keys[random.IntN(len(keys))]
					switch versions := h.listClusterVersions()[key]; random.IntN(5) {
					case 0, 1:
						h.put("tiles/"+key, generateContent(fmt.Sprint(step), 500))
					case 2:
						h.remove("tiles/" + key)
					case 3:
						if len(versions) > 0 {
							deletes := []catalog.ConditionalDelete{{Key: key, Version: versions[random.IntN(len(versions))].VersionID}}
							results, err := h.getCatalog().DeleteObjectsIf(t.Context(), testcluster.NewRootCaller(), "tiles", deletes)
							require.NoError(t, cmp.Or(err, results[0]))
						}
					default:
						time.Sleep(time.Duration(random.IntN(15)) * time.Second)
					}
					if random.IntN(3) > 0 {
						continue
					}
					_, _, err := h.tryBackUp()
					require.NoError(t, err)
					for _, key := range keys {
						expected, restored := h.listClusterVersions()[key], h.listRestoredVersions(key)
						require.Len(t, restored, len(expected), "step %d, key %q", step, key)
						for index, version := range restored {
							require.NoError(t, version.Err)
							require.Equal(t, expected[index].IsDeleteMarker, version.IsDeleteMarker)
							require.Equal(t, expected[index].Modified, version.Modified)
							require.True(t, version.IsDeleteMarker || md5.Sum(version.Content) == expected[index].MD5)
						}
					}
				}
			})
		})
	}
}

func TestVersionThatBecomesNoncurrentOrCurrentIsNotCopiedAgain(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.enableVersioning()
		first := generateContent("first", 5000)
		h.put("tiles/a", first)
		h.backUp()
		h.put("tiles/a", "second")
		_, copiedBytes := h.backUp()
		require.EqualValues(t, len("second"), copiedBytes)
		deletes := []catalog.ConditionalDelete{{Key: "a", Version: h.listClusterVersions()["a"][1].VersionID}}
		results, err := h.getCatalog().DeleteObjectsIf(t.Context(), testcluster.NewRootCaller(), "tiles", deletes)
		require.NoError(t, cmp.Or(err, results[0]))
		h.expected["tiles/a"] = first
		_, copiedBytes = h.backUp()
		require.Zero(t, copiedBytes)
	})
}

func TestCheckpointHasNoDeleteThatFollowsItsSnapshots(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.enableVersioning()
		h.put("tiles/a", "first")
		h.put("tiles/a", "second")
		h.backUp()
		h.put("tiles/other", "other")
		expected, target := maps.Clone(h.expected), h.options.Target
		deleteAll := sync.OnceFunc(func() {
			h.remove("tiles/a")
			deletes := []catalog.ConditionalDelete{{Key: "a", Version: h.listClusterVersions()["a"][0].VersionID}}
			_, err := h.getCatalog().DeleteObjectsIf(t.Context(), testcluster.NewRootCaller(), "tiles", deletes)
			assert.NoError(t, err)
			time.Sleep(5 * time.Second)
		})
		h.options.Target = backuptest.InterceptedTarget{Store: target, Intercept: func(_ context.Context, name string, run func() error) error {
			if strings.HasPrefix(name, "packs/") {
				deleteAll()
			}
			return run()
		}}
		checkpoint, _, err := h.tryBackUp()
		require.NoError(t, err)
		h.requireCheckpoint(checkpoint.Time, expected)
		require.Len(t, h.listRestoredVersions("a"), 2)
		require.NotContains(t, h.expected, "tiles/a")
		h.backUp()
	})
}

// The object is replaced before each request of the pass in turn, also between the snapshots and its read.
func TestCheckpointKeepsAVersionThatIsReplacedDuringThePass(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.enableVersioning()
		for step, isReplaced := 0, true; isReplaced; step++ {
			key := fmt.Sprint(step)
			h.put("tiles/"+key, "acknowledged")
			requestCount := 0
			isReplaced, h.beforeRequest = false, func() {
				if requestCount++; requestCount == step+1 {
					h.put("tiles/"+key, "later")
					isReplaced = true
				}
			}
			_, _, err := h.tryBackUp()
			require.NoError(t, err)
			require.Equal(t, "acknowledged", string(h.listRestoredVersions(key)[0].Content), "step %d", step)
			h.beforeRequest = nil
			h.backUp()
		}
	})
}
