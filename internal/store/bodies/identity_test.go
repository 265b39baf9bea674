package bodies

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/filecache"
)

// storedIdentity is part of format 2. Its checksum was computed with Python.
const storedIdentity = `{"cluster_id":"lab","member":3,"store_id":12345,"disk_number":7,"checksum":1343403038}`

var storedOwner = Owner{ClusterID: "lab", Member: 3, StoreID: 12345}

func makeDirectory(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

func newSet(t *testing.T, directories ...string) *Set {
	s := New(Options{
		FS: vfs.Default, Readers: filecache.New(vfs.Default, 1), DefaultDirectory: t.TempDir(), Directories: directories,
		WritersPerDisk: 1, GetReserveBytes: func(int64) int64 { return 0 },
	})
	t.Cleanup(s.Close)
	return s
}

func TestStoredDiskIsMounted(t *testing.T) {
	directory := makeDirectory(t, map[string]string{"DISK-IDENTITY": storedIdentity, "0000000012.body": "tile"})
	s, id := newSet(t, directory), FileID(7<<32+12)
	s.SetUsage(id, Usage{LiveBytes: Alignment, End: 4, CountableCount: 1})
	truncations, err := s.Mount(storedOwner, nil)
	require.NoError(t, err)
	require.Empty(t, truncations)
	require.Equal(t, []MountRecord{{7, directory}}, s.ListMounts())
	body := make([]byte, 4)
	_, err = s.ReadAt(id, body, 0)
	require.NoError(t, err)
	require.Equal(t, "tile", string(body))
}

func TestUnusableDirectoryIsReportedWithItsCause(t *testing.T) {
	for expected, files := range map[string]map[string]string{
		"fails its checksum":         {identityName: strings.Replace(storedIdentity, ":7,", ":8,", 1)},
		"read DISK-IDENTITY":         {identityName: "{"},
		"bodies but no":              {"0000000001.body": "tile", NewDiskName: ""},
		"a copy or another name of ": {identityName: storedIdentity},
	} {
		s := newSet(t, makeDirectory(t, map[string]string{identityName: storedIdentity}), makeDirectory(t, files))
		_, err := s.Mount(storedOwner, nil)
		require.NoError(t, err)
		disks := s.GetStatus().Disks
		require.Equal(t, []replica.DiskState{replica.DiskOK, replica.DiskFailed}, []replica.DiskState{disks[0].State, disks[1].State})
		require.Contains(t, disks[1].Problem, expected)
	}
}

func TestDiskIsUsedByOneStoreOfOneMember(t *testing.T) {
	directory := makeDirectory(t, map[string]string{identityName: storedIdentity})
	_, err := newSet(t, directory).Mount(Owner{ClusterID: "lab", Member: 4}, nil)
	require.ErrorIs(t, err, ErrNoDisk)
	require.ErrorContains(t, err, "belongs to member 3")
	_, err = newSet(t, directory).Mount(storedOwner, nil)
	require.NoError(t, err)
	_, err = newSet(t, directory).Mount(storedOwner, nil)
	require.ErrorContains(t, err, "another process")
}
