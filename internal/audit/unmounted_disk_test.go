package audit

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLinesWaitForAnUnmountedDisk(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "audit")
	log := Open(directory, MinSize, discardLogger)
	var isMounted atomic.Bool
	log.SetMountCheck(isMounted.Load)
	log.Record(StreamObjects, Event{Operation: "DeleteObject"})
	time.Sleep(3 * flushInterval)
	require.NoDirExists(t, directory)
	isMounted.Store(true)
	log.Close()
	text, err := os.ReadFile(filepath.Join(directory, "objects.log"))
	require.NoError(t, err)
	require.Contains(t, string(text), "DeleteObject")
}
