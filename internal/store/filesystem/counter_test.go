package filesystem

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// newFaultyCounter returns a counter with the value 1, whose later operations fail with the result of inject.
func newFaultyCounter(t *testing.T, inject errorfs.InjectorFunc) (CounterFile, *vfs.MemFS) {
	files := vfs.NewCrashableMem()
	counter := CounterFile{FS: files, Path: "/COUNTER", Salt: 7}
	require.NoError(t, counter.Write(1))
	counter.FS = errorfs.Wrap(files, inject)
	return counter, files
}

func requireDurableValue(t *testing.T, counter CounterFile, files *vfs.MemFS, expected uint64) {
	counter.FS = files.CrashClone(vfs.CrashCloneCfg{})
	value, err := counter.Read()
	require.NoError(t, err)
	require.Equal(t, expected, value)
}

func TestCounterWithABadSectorIsReplaced(t *testing.T) {
	hasBadSector, isFull := true, true
	counter, files := newFaultyCounter(t, func(operation errorfs.Op) error {
		switch kind := operation.Kind; {
		case kind == errorfs.OpCreate && isFull:
			return syscall.ENOSPC
		case kind == errorfs.OpRename:
			hasBadSector = false
		case hasBadSector && operation.Path == "/COUNTER" && (kind == errorfs.OpFileRead || kind == errorfs.OpFileWriteAt):
			return syscall.EIO
		}
		return nil
	})
	err := counter.Write(2)
	require.True(t, IsNoSpace(err) && !IsDeviceError(err), "the caller must free a spare and retry, but got %v", err)
	isFull = false
	require.NoError(t, counter.Write(2))
	requireDurableValue(t, counter, files, 2)
}

func TestReadableCounterNeedsNoSpaceAndReportsAFailedSync(t *testing.T) {
	var syncError error
	counter, files := newFaultyCounter(t, func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpCreate:
			return syscall.ENOSPC
		case errorfs.OpFileSyncData:
			return syncError
		default:
			return nil
		}
	})
	require.NoError(t, counter.Write(2))
	requireDurableValue(t, counter, files, 2)
	syncError = syscall.EIO
	require.ErrorIs(t, counter.Write(3), syscall.EIO)
}
