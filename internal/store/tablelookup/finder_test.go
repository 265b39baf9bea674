package tablelookup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any)                   {}
func (silentLogger) Errorf(string, ...any)                  {}
func (silentLogger) Eventf(context.Context, string, ...any) {}
func (silentLogger) IsTracingEnabled(context.Context) bool  { return false }

// testDatabase has small blocks and tables, and compacts only on request.
type testDatabase struct {
	*testing.T
	db     *pebble.DB
	finder *Finder
	values map[string]string
}

func openTestDatabase(t *testing.T, fs vfs.FS, directory string, maxBytes int64) *testDatabase {
	d := &testDatabase{T: t, values: map[string]string{}}
	options := &pebble.Options{
		FS: fs, LoggerAndTracer: silentLogger{pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatValueSeparation, DisableWAL: true,
		DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000, LBaseMaxBytes: 4 << 10,
		EventListener: &pebble.EventListener{TableDeleted: func(info pebble.TableDeleteInfo) { d.finder.ForgetTable(uint64(info.FileNum)) }},
	}
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{BlockSize: 256, IndexBlockSize: 256, FilterPolicy: bloom.FilterPolicy(10)}
		options.TargetFileSizes[level] = 8 << 10
	}
	options.EnsureDefaults()
	d.finder = New(Options{
		Pebble: options, FS: fs, Directory: directory, Keys: pebble.KeyRange{Start: []byte("k"), End: []byte("l")},
		MaxOpenFiles: 1000, MaxBytes: maxBytes,
	})
	var err error
	d.db, err = pebble.Open(directory, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		d.finder.Close()
		require.NoError(t, d.db.Close())
	})
	return d
}

// write deletes key if value is empty.
func (d *testDatabase) write(key, value string) {
	d.finder.MarkChanged(xxh3.HashString(key))
	if d.values[key] = value; value == "" {
		require.NoError(d, d.db.Delete([]byte(key), pebble.NoSync))
	} else {
		require.NoError(d, d.db.Set([]byte(key), []byte(value), pebble.NoSync))
	}
}

func (d *testDatabase) flush() {
	flushed, err := d.db.AsyncFlush()
	require.NoError(d, err)
	d.finder.BeginFlush(flushed)
	<-flushed
}

func (d *testDatabase) refresh() { d.finder.Refresh(d.Context(), d.db) }

// checkLookup fails the test for a wrong answer.
func (d *testDatabase) checkLookup(key string, mayWait bool) (isAnswered bool) {
	var value string
	isAnswered = d.finder.Find([]byte(key), xxh3.HashString(key), mayWait, func(found []byte) { value = string(found) })
	if isAnswered && value != d.values[key] {
		d.Fatalf("key %q has the value %q; expected %q", key, value, d.values[key])
	}
	return isAnswered
}

func formatKey(index int) string { return fmt.Sprintf("k/%d/%d", index%7, index) }

func (d *testDatabase) fill(keyCount int) {
	for index := range keyCount {
		d.write(formatKey(index), fmt.Sprint("value ", index))
	}
	d.flush()
	d.refresh()
}

func (d *testDatabase) countAnswers(keyCount int, mayWait bool) (count int) {
	for index := range keyCount {
		if d.checkLookup(formatKey(index), mayWait) {
			count++
		}
	}
	return count
}

// Snapshots keep several entries of a key in one table, where they span blocks and the older ones are in value blocks.
func TestEveryAnswerIsTheLastWrite(t *testing.T) {
	const keyCount = 600
	for seed := range uint64(8) {
		random, d := rand.New(rand.NewPCG(seed, 0)), openTestDatabase(t, vfs.NewMem(), "index", 1<<30)
		var snapshots []*pebble.Snapshot
		for step := range 150 {
			switch choice := random.IntN(10); {
			case choice < 4:
				first, spread := random.IntN(keyCount), 1+random.IntN(keyCount)>>random.IntN(10)
				for range random.IntN(100) {
					value := strings.Repeat(fmt.Sprint(step, " "), random.IntN(4)*random.IntN(40))
					d.write(formatKey((first+random.IntN(spread))%keyCount), value)
					if random.IntN(20) == 0 {
						snapshots = append(snapshots, d.db.NewSnapshot())
					}
				}
			case choice < 6:
				d.flush()
			case choice < 7:
				start := formatKey(random.IntN(keyCount))
				require.NoError(t, d.db.Compact(t.Context(), []byte(start), []byte(start+"~"), false))
			default:
				d.refresh()
			}
			d.countAnswers(keyCount, true)
		}
		d.flush()
		d.refresh()
		require.Equal(t, keyCount, d.countAnswers(keyCount, true), "seed %d", seed)
		for _, snapshot := range snapshots {
			require.NoError(t, snapshot.Close())
		}
	}
}

func TestChangedKeyIsDeclinedUntilItsTableIsListed(t *testing.T) {
	d := openTestDatabase(t, vfs.NewMem(), "index", 1<<30)
	require.False(t, d.checkLookup(formatKey(0), true))
	d.fill(10)
	d.write(formatKey(0), "new")
	d.refresh()
	require.False(t, d.checkLookup(formatKey(0), true))
	require.True(t, d.checkLookup(formatKey(1), true))
	d.flush()
	require.False(t, d.checkLookup(formatKey(0), true))
	d.refresh()
	require.True(t, d.checkLookup(formatKey(0), true))
}

func TestRangeDeletionsAndExcisedTablesAreDeclined(t *testing.T) {
	keys := pebble.KeyRange{Start: []byte("k/2"), End: []byte("k/3")}
	for name, remove := range map[string]func(*testDatabase) error{
		"range deletion": func(d *testDatabase) error { return d.db.DeleteRange(keys.Start, keys.End, pebble.NoSync) },
		"excise":         func(d *testDatabase) error { return d.db.Excise(d.Context(), keys) },
	} {
		t.Run(name, func(t *testing.T) {
			d := openTestDatabase(t, vfs.NewMem(), "index", 1<<30)
			d.fill(70)
			for index := 2; index < 70; index += 7 {
				d.finder.MarkChanged(xxh3.HashString(formatKey(index)))
				delete(d.values, formatKey(index))
			}
			require.NoError(t, remove(d))
			d.flush()
			d.refresh()
			require.Less(t, d.countAnswers(70, true), 70)
		})
	}
}

func TestCorruptBlockIsDeclined(t *testing.T) {
	directory := t.TempDir()
	d := openTestDatabase(t, vfs.Default, directory, 1<<30)
	d.fill(100)
	require.Equal(t, 100, d.countAnswers(100, false))
	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("damage"), 40)
	require.NoError(t, err)
	require.InDelta(t, 90, d.countAnswers(100, true), 9)
}

func TestLookupWithoutWaitReadsOnlyThePageCache(t *testing.T) {
	d := openTestDatabase(t, vfs.NewMem(), "index", 1<<30) // Its files have no page cache.
	d.fill(100)
	require.Zero(t, d.countAnswers(100, false))
	require.Equal(t, 100, d.countAnswers(100, true))
}

func TestTablesBeyondMaxBytesAreDeclined(t *testing.T) {
	const keyCount, maxBytes = 5000, 4 << 10
	d := openTestDatabase(t, vfs.NewMem(), "index", maxBytes)
	d.fill(keyCount)
	require.InDelta(t, keyCount/2, d.countAnswers(keyCount, true), keyCount/2-1)
	require.Less(t, d.finder.GetLoadedBytes(), int64(2*maxBytes))
}
