package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

// openRealDirectory opens a voting store on the operating system's file system, which has symbolic links.
func openRealDirectory(t *testing.T, options Options) *harness {
	s, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	h := &harness{Store: s, t: t}
	if !s.GetHeader().Voting {
		h.vote()
	}
	return h
}

// makeLinkedOptions returns options whose data directory is also at linkPath.
func makeLinkedOptions(t *testing.T) (options Options, linkPath string) {
	options = Options{Directory: t.TempDir(), MemberCount: 1, Witness: NewMemoryWitness(), MaxLogBodyBytes: 1 << 10}
	linkPath = filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(options.Directory, linkPath))
	return options.WithSmallSizes(), linkPath
}

func TestDefaultBodyDirectoryUnderAnotherPathKeepsItsBodies(t *testing.T) {
	t.Parallel()
	options, linkPath := makeLinkedOptions(t)
	options.BodyDirectories = []string{filepath.Join(linkPath, bodiesName)}
	h := openRealDirectory(t, options)
	items := h.applyObjects(5, tileSize)
	for _, options.BodyDirectories = range [][]string{options.BodyDirectories, nil} {
		require.NoError(t, h.Close())
		h = openRealDirectory(t, options)
		require.NoError(t, h.reclaimBodies(background))
		h.requireStored(items...)
	}
}

func TestOtherPartsOfTheDataDirectoryBecomeNoBodyDisk(t *testing.T) {
	t.Parallel()
	options, linkPath := makeLinkedOptions(t)
	for _, name := range []string{"", "index", "segments", "blobs", "spares"} {
		options.BodyDirectories = []string{filepath.Join(linkPath, name)}
		_, err := Open(options)
		require.ErrorContains(t, err, "another name of "+filepath.Join(options.Directory, name))
	}
}

// moveDiskToDefaultDirectory stops the store. The result is what an earlier release made of another name of that directory.
func (h *harness) moveDiskToDefaultDirectory() {
	h.kill()
	require.NoError(h.t, h.disk.RemoveAll("/data/bodies"))
	require.NoError(h.t, h.disk.Rename("/disk0", "/data/bodies"))
	h.options.BodyDirectories = nil
}

func TestBodyDiskInTheDefaultDirectoryKeepsItsContent(t *testing.T) {
	runStoreTest(t, bodyDiskLayouts["body disk"].options, func(t *testing.T, h *harness) {
		items, scan := h.applyObjects(5, tileSize), makeBlobObject("oscan", 50, h.writeBlob(1, 3000))
		h.apply(scan)
		h.moveDiskToDefaultDirectory()
		h.open(h.disk)
		items = append(items, makeObject("olater", 100, tileSize))
		h.apply(items[len(items)-1])
		h.restart()
		time.Sleep(5 * time.Minute)
		h.requireStored(items...)
		h.requireContent(scan, getBlobContent(scan.Blobs[0]))
		h.requireStates(replica.DiskOK)
	})
}

func TestBodyDiskWithoutItsIdentityIsNotTakenForTheDefaultDisk(t *testing.T) {
	runStoreTest(t, bodyDiskLayouts["body disk"].options, func(t *testing.T, h *harness) {
		h.applyObjects(5, tileSize)
		h.moveDiskToDefaultDirectory()
		require.NoError(t, h.disk.Remove("/data/bodies/DISK-IDENTITY"))
		s, err := Open(h.options)
		if err == nil {
			h.Store = s
		}
		require.ErrorContains(t, err, "has bodies but no DISK-IDENTITY")
	})
}

func TestFilesOfTheDefaultDiskSurviveBesideAnIdentity(t *testing.T) {
	for name, otherCount := range map[string]int{"alone": 0, "with files of that disk": 1} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
				item := makeObject("odefault", 100, tileSize)
				h.apply(item)
				path := h.getBodyPath(h.lookup(item.Key).Location)
				content := h.readFile(path)
				require.NoError(t, h.disk.MkdirAll("/disk0", 0o700))
				h.options.BodyDirectories = []string{"/disk0"}
				h.restart()
				expected := []replica.Item{item}
				if otherCount > 0 {
					expected = h.applyObjects(otherCount, tileSize)
				}
				h.moveDiskToDefaultDirectory()
				h.replaceFile(path, content)
				h.open(h.disk)
				time.Sleep(5 * time.Minute)
				require.Equal(t, content, h.readFile(path))
				h.requireStored(expected...)
			})
		})
	}
}

func TestEmptyMountPointAtTheDefaultDirectoryTakesNoBodies(t *testing.T) {
	runStoreTest(t, bodyDiskLayouts["body disk"].options, func(t *testing.T, h *harness) {
		h.applyObjects(5, tileSize)
		h.moveDiskToDefaultDirectory()
		h.open(h.disk)
		h.kill()
		h.restoreDirectory(nil, "/data/bodies")
		s, err := Open(h.options)
		if err == nil {
			h.Store = s
		}
		require.ErrorContains(t, err, "mount its disk")
		h.replaceFile("/data/bodies/NEW-DISK", nil)
		h.open(h.disk)
		item := makeObject("olater", 100, tileSize)
		h.apply(item)
		h.restart()
		h.requireStored(item)
	})
}
