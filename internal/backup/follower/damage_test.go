package follower_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/backuptest"
	"plenum/internal/backup/restore"
	"plenum/internal/importer"
)

// verification has the lines that `plenum backup verify` would print.
type verification struct{ failures, warnings []string }

func (h *harness) verify(store *backuptest.MemoryTarget) (v verification) {
	h.t.Helper()
	var mutex sync.Mutex
	files, err := backuptest.OpenCatalog(h.t.Context(), store)
	if err != nil {
		return verification{failures: []string{err.Error()}}
	}
	files.ReportRedundancyLoss = func(err error) {
		mutex.Lock()
		defer mutex.Unlock()
		v.warnings = append(v.warnings, err.Error())
	}
	require.NoError(h.t, files.StartCopyChecks(h.t.Context()))
	workspace, err := restore.NewMemoryWorkspace()
	require.NoError(h.t, err)
	defer workspace.Close()
	require.NoError(h.t, (&restore.Verification{Files: files, Workspace: workspace, Report: func(result importer.Result) {
		mutex.Lock()
		defer mutex.Unlock()
		if result.Cause != nil {
			v.failures = append(v.failures, fmt.Sprintf("%q: %v", result.Name, result.Cause))
		}
	}}).Run(h.t.Context()))
	return v
}

var damages = map[string]func([]byte) []byte{
	"deleted":   func([]byte) []byte { return nil },
	"emptied":   func(data []byte) []byte { return data[:0] },
	"truncated": func(data []byte) []byte { return data[:len(data)-3] },
	"first bytes flipped": func(data []byte) []byte {
		data[min(10, len(data)-1)] ^= 1
		return data
	},
	"last byte flipped": func(data []byte) []byte {
		data[len(data)-1] ^= 1
		return data
	},
}

// writeCheckpoints returns the objects of five checkpoints by their times. The first and the fourth have a manifest.
func (h *harness) writeCheckpoints() map[time.Time]map[string]string {
	h.options.Retention = 4 * time.Minute
	states := map[time.Time]map[string]string{}
	for round := range 5 {
		names := h.putMany(fmt.Sprintf("tiles/%d-", round), 3, 1500)
		h.put("tiles/replaced", names[0])
		h.remove(fmt.Sprintf("tiles/%d-0", round-1))
		if round == 1 {
			h.putMultipart("tiles/scan", generateContent("scan", 4<<20+100))
		}
		checkpoint, _ := h.backUp()
		states[checkpoint.Time] = maps.Clone(h.expected)
		time.Sleep(25 * time.Second)
	}
	require.Len(h.t, h.target.ListNames("manifests/"), 2)
	return states
}

// checkDamagedTarget requires each checkpoint to be right or to name what it lacks, and reports whether any was affected.
func (h *harness) checkDamagedTarget(damaged *backuptest.MemoryTarget, states map[time.Time]map[string]string, description string) (hasLoss bool) {
	verified := strings.Join(h.verify(damaged).failures, "\n")
	for moment, expected := range states {
		restored, err := h.tryRestore(damaged, moment)
		if err != nil {
			require.NotEmpty(h.t, verified, "%s: verify misses %v", description, err)
			hasLoss = true
			continue
		}
		require.Equal(h.t, moment, restored.Checkpoint.Time, description)
		if len(restored.Losses) == 0 {
			require.Equal(h.t, slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(restored.Objects)), description)
		}
		hasLoss = hasLoss || len(restored.Losses) > 0
		for name, object := range restored.Objects {
			if object.Err == nil {
				require.True(h.t, expected[name] == string(object.Content), "%s: the content of %s", description, name)
				continue
			}
			require.ErrorIs(h.t, object.Err, archive.ErrDamaged, description)
			require.Contains(h.t, verified, fmt.Sprintf("%q", name), description)
			hasLoss = true
		}
	}
	return hasLoss
}

func TestDamageToAnyFileIsRepairedByItsCopyOrNamed(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		states := h.writeCheckpoints()
		require.Equal(t, verification{}, h.verify(h.target))
		for _, name := range h.target.ListNames("") {
			for kind, damage := range damages {
				if strings.HasSuffix(name, ".json") && kind == "last byte flipped" {
					kind, damage = "replaced", func([]byte) []byte { return []byte("<html>") }
				}
				description, damaged := name+" "+kind, h.target.Clone()
				damaged.ChangeFile(name, damage)
				isPack := strings.HasPrefix(name, "packs/")
				require.Equal(t, isPack, h.checkDamagedTarget(damaged, states, description), description)
				if !isPack {
					require.Contains(t, strings.Join(h.verify(damaged).warnings, "\n"), name, description)
				}
			}
		}
	})
}

func TestLossOfBothCopiesGivesNoWrongCheckpoint(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		states := h.writeCheckpoints()
		times := slices.SortedFunc(maps.Keys(states), time.Time.Compare)
		for _, copyName := range h.target.ListNames("copy/") {
			for kind, damage := range damages {
				name, damaged, checked := strings.TrimPrefix(copyName, "copy/"), h.target.Clone(), maps.Clone(states)
				damaged.ChangeFile(name, damage)
				damaged.ChangeFile(copyName, damage)
				if name == "log/000000000005" && kind == "deleted" {
					delete(checked, times[4]) // That equals a follower that has stopped earlier.
				}
				h.checkDamagedTarget(damaged, checked, name+" "+kind)
			}
		}

		for _, name := range []string{"log/000000000003", "copy/log/000000000003"} {
			h.target.ChangeFile(name, damages["deleted"])
		}
		_, err := h.tryRestore(h.target, times[2].Add(time.Second))
		require.ErrorContains(t, err, "every object that changed after "+archive.FormatTime(times[1]))
		h.requireCheckpoint(times[1], states[times[1]])
		h.requireCheckpoint(times[4], states[times[4]])
	})
}

func TestSegmentOfAnotherBackupIsRefused(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.backUp()
		other := h.target.Clone()
		h.backUp()
		h.put("tiles/a", "a")
		h.backUp()
		original := h.target
		h.target, h.options.Target = other, other
		h.backUp()
		foreign, err := other.Read(t.Context(), "log/000000000002")
		require.NoError(t, err)
		original.ChangeFile("log/000000000002", func([]byte) []byte { return foreign })
		_, err = h.tryRestore(original, time.Time{})
		require.ErrorContains(t, err, "is from another backup")
	})
}

func TestVerifyWaitsForTheCopiesThatAFollowerIsWriting(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.put("tiles/a", "tile")
		h.backUp()
		for _, name := range []string{"copy/log/000000000001", "copy/manifests/000000000001"} {
			content, err := h.target.Read(t.Context(), name)
			require.NoError(t, err)
			require.NoError(t, h.target.Delete(t.Context(), name))
			require.Contains(t, h.verify(h.target).warnings, name+" is missing")
			time.AfterFunc(3*time.Second, func() { h.target.ChangeFile(name, func([]byte) []byte { return content }) })
			require.Equal(t, verification{}, h.verify(h.target))
		}
	})
}
