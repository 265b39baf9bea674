package main

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/config"
	"plenum/internal/node"
	"plenum/internal/replica"
	"plenum/test/harness"
)

func TestRunScriptPassesAtSmallSizeOnOneMachine(t *testing.T) {
	harness.RequireTool(t, "curl")
	basePort, directory := harness.ReservePorts(t), t.TempDir()
	var servers []string
	for index := range 7 {
		servers = append(servers, fmt.Sprintf("127.0.0.1:%d", basePort+index))
	}
	command := exec.Command("./run.sh", filepath.Join(directory, "output"), filepath.Join(directory, "hosts"), strings.Join(servers, ","), "127.0.0.1")
	command.Env = append(os.Environ(), "SCALE_OBJECTS=14400", "SCALE_LOAD=0.005", "SCALE_PHASE_SECONDS=1",
		"SCALE_WARMUP_SECONDS=0", "SCALE_START_DELAY_SECONDS=2", "SCALE_CATCH_UP_PHASES=3")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, 3, strings.Count(string(output), "divergent_count"), "%s", output)
	require.Contains(t, string(output), `"tiny_count":14160,"tile_count":240`)
}

// newSeededTarget returns a stopped single node that holds the history and then extra.
func newSeededTarget(t *testing.T, options seedOptions, getExtra func(history) replica.Item) target {
	configs, err := config.Generate([]config.Member{{Name: "only", Host: "127.0.0.1", Port: config.DefaultPort}})
	require.NoError(t, err)
	seeded := target{settings: configs[0]}
	seeded.settings.Storage.DataDirectory, seeded.settings.Storage.WitnessDirectory = t.TempDir(), filepath.Join(t.TempDir(), "witness")
	seeded.history, err = newHistory(2880, 1)
	require.NoError(t, err)
	_, err = options.seedStore(t.Context(), seeded)
	require.NoError(t, err)
	if getExtra != nil {
		local, err := node.OpenStore(seeded.settings, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		_, err = local.Apply(t.Context(), &replica.ApplyRequest{Items: []replica.Item{getExtra(seeded.history)}})
		require.NoError(t, err)
		require.NoError(t, local.Close())
	}
	return seeded
}

func TestScanRejectsStoresThatDifferFromTheHistory(t *testing.T) {
	for expectedError, getExtra := range map[string]func(history) replica.Item{
		"found 2831 tiny objects": func(h history) replica.Item { return newTombstoneItem(tinyObjects, 1, h.getVersion(h.getLength())) },
		"is live":                 func(h history) replica.Item { return newObjectItem(deletedObjects, 1, 0, h.getVersion(h.getLength())) },
		"lacks its overwrite":     func(h history) replica.Item { return newObjectItem(tinyObjects, 0, 0, h.getVersion(h.getLength())) },
		"the body or its MD5 differs": func(h history) replica.Item {
			item := newObjectItem(tileObjects, 1, 0, h.getVersion(h.getLength()))
			item.Body[100]++
			return item
		},
	} {
		_, err := scanStore(t.Context(), newSeededTarget(t, seedOptions{}, getExtra))
		require.ErrorContains(t, err, expectedError)
	}
	_, err := scanStore(t.Context(), newSeededTarget(t, seedOptions{isBaseOnly: true}, nil))
	require.ErrorContains(t, err, "is live")
}

func TestScanHashDependsOnVersions(t *testing.T) {
	scanTarget := func(getExtra func(history) replica.Item) any {
		result, err := scanStore(t.Context(), newSeededTarget(t, seedOptions{}, getExtra))
		require.NoError(t, err)
		return result
	}
	expected := scanTarget(nil)
	require.Equal(t, expected, scanTarget(nil))
	require.NotEqual(t, expected, scanTarget(func(h history) replica.Item {
		item := h.getItem(1)
		item.Version = item.Version.Next()
		return item
	}))
}
