package audit

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The limit applies to the whole process, so this test must not be parallel.
func TestLackOfFileDescriptorsRotatesNoFile(t *testing.T) {
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	directory := t.TempDir()
	path, expected := filepath.Join(directory, "objects.log"), "before the start\n"
	require.NoError(t, os.WriteFile(path, []byte(expected), 0o600))
	log := Open(directory, MinSize, slog.New(slog.DiscardHandler))
	defer log.Close()
	writeLine := func(descriptorLimit uint64) error {
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: limit.Max}))
		_, err := io.WriteString(log.streams[StreamObjects].file, "line\n")
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
		return err
	}
	require.Error(t, writeLine(0))
	require.NoError(t, writeLine(limit.Cur))
	require.NoError(t, writeLine(0))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected+"line\nline\n", string(text))
}
