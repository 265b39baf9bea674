package audit

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRemovedFileIsCreatedAgain(t *testing.T) {
	directory := t.TempDir()
	log, path := Open(directory, MinSize, slog.New(slog.DiscardHandler)), filepath.Join(directory, "objects.log")
	log.Record(StreamObjects, Event{Operation: "First"})
	require.Eventually(t, func() bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() > 0
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, os.Remove(path))
	log.Record(StreamObjects, Event{Operation: "Second"})
	log.Close()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(text), "Second")
}
