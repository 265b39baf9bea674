package repair_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quarantine"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// listVersions returns every record of member 0.
func (h *harness) listVersions() (records []record.KeyVersion) {
	reply, err := h.Nodes[0].GetStore().Scan(h.t.Context(), &replica.ScanRequest{Range: record.AllVersions, Limit: 1000})
	require.NoError(h.t, err)
	return reply.Keys
}

// quarantineAll quarantines every record of member 0, whose repair must be stopped.
func (h *harness) quarantineAll() error {
	require.NoError(h.t, h.Nodes[0].GetStore().StopVoting("the test drops records"))
	return h.Nodes[0].GetRepairer().QuarantineRecords(h.t.Context(), h.listVersions())
}

// readQuarantine returns the last saved record of each kind and name on member 0.
func (h *harness) readQuarantine() map[string]testcluster.QuarantinedRecord {
	records := map[string]testcluster.QuarantinedRecord{}
	for _, saved := range h.Nodes[0].ReadQuarantine() {
		records[saved.Kind+" "+saved.Name] = saved
	}
	return records
}

// putObject stores body in the bucket tiles, which it creates.
func (h *harness) putObject(key string, body []byte) {
	objects, ctx := h.Nodes[0].GetCatalog(), h.t.Context()
	_ = objects.CreateBucket(ctx, testcluster.NewRootCaller(), "tiles") // The PUT fails without it.
	attributes := catalog.Attributes{Headers: []catalog.Pair{{Name: "Content-Type", Value: "image/png"}}, Tags: []catalog.Pair{{Name: "stain", Value: "DAPI"}}}
	_, err := objects.PutObject(ctx, testcluster.NewRootCaller(), "tiles", key, attributes, testcluster.NewContent(body), catalog.Condition{})
	require.NoError(h.t, err)
}

func (h *harness) getFullestBodyDisk(member int) *testcluster.BodyDisk {
	return slices.MaxFunc(h.Nodes[member].BodyDisks, func(a, b *testcluster.BodyDisk) int {
		return cmp.Compare(a.GetStatus().UsedBytes, b.GetStatus().UsedBytes)
	})
}

func TestQuarantineKeepsEveryKindOfRecord(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 1, ManualRepair: true}, func(t *testing.T, h *harness) {
		objects, ctx := h.Nodes[0].GetCatalog(), t.Context()
		bodies := map[string][]byte{
			"empty": nil, "a": []byte("inline"), "a/b": bytes.Repeat([]byte("tile"), 5000), "../scan": bytes.Repeat([]byte("scan"), record.MaxBodySize/3),
		}
		for key, body := range bodies {
			h.putObject(key, body)
		}
		h.putObject("deleted", []byte("deleted"))
		require.NoError(t, objects.DeleteObjects(ctx, testcluster.NewRootCaller(), "tiles", []string{"deleted"}))
		upload, err := objects.CreateUpload(ctx, testcluster.NewRootCaller(), "tiles", "open", catalog.Attributes{}, catalog.Checksum{})
		require.NoError(t, err)
		_, err = objects.UploadPart(ctx, testcluster.NewRootCaller(), "tiles", "open", upload.ID, 1,
			func(*catalog.Upload) (catalog.Content, error) { return testcluster.NewContent([]byte("part")), nil })
		require.NoError(t, err)
		accessKey, err := objects.CreateAccessKey(ctx, catalog.AccessKey{Name: "rig", Rights: map[string]catalog.Right{"tiles": catalog.RightRead}})
		require.NoError(t, err)
		recordCount := len(h.listVersions())

		require.NoError(t, h.quarantineAll())
		require.Empty(t, h.listVersions())
		saved := h.readQuarantine()
		require.Len(t, saved, recordCount)
		for key, body := range bodies {
			object := saved["object tiles/"+key]
			require.True(t, bytes.Equal(body, object.Body), key)
			require.Equal(t, map[string]string{"Content-Type": "image/png"}, object.Object.Headers)
			require.Equal(t, map[string]string{"stain": "DAPI"}, object.Object.Tags)
		}
		require.True(t, saved["object tiles/deleted"].IsDeleted)
		require.NotEmpty(t, saved["bucket tiles"].Metadata)
		require.Equal(t, "part", string(saved["part tiles/open\x00"+upload.ID+"\x0000001"].Body))
		require.Contains(t, saved, "access_key "+accessKey.ID)
		require.Empty(t, saved["access_key "+accessKey.ID].Metadata)
	})
}

func TestQuarantineKeepsObjectsWhoseBucketWasDroppedAndEarlierBatches(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 1, ManualRepair: true}, func(t *testing.T, h *harness) {
		h.putObject("key", []byte("first"))
		first := h.listVersions()
		require.NoError(t, h.Nodes[0].GetStore().StopVoting("the test drops records"))
		for index := range first {
			require.NoError(t, h.Nodes[0].GetRepairer().QuarantineRecords(t.Context(), first[index:index+1]))
		}
		h.StartRepair()
		h.WaitUntilVoting()
		h.StopRepair()
		h.putObject("key", []byte("second"))
		require.NoError(t, h.quarantineAll())
		var bodies []string
		for _, saved := range h.Nodes[0].ReadQuarantine() {
			if saved.Object != nil {
				bodies = append(bodies, string(saved.Body))
			}
		}
		require.Equal(t, []string{"first", "second"}, bodies)
	})
}

func TestQuarantineKeepsTheIntactChunksOfADamagedScan(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 1, ManualRepair: true}, func(t *testing.T, h *harness) {
		scan := bytes.Repeat([]byte("s"), record.MaxBodySize+1)
		copy(scan[replica.BlobChunkSize+100:], "<<corrupt here>>")
		h.putObject("scan", scan)
		require.Positive(t, h.Nodes[0].CorruptContent([]byte("<<corrupt here>>")))
		require.NoError(t, h.quarantineAll())
		saved := h.readQuarantine()["object tiles/scan"]
		require.Nil(t, saved.Object, "an import must not upload damaged content")
		require.Equal(t, [][2]int64{{replica.BlobChunkSize, replica.BlobChunkSize}}, saved.DamagedRanges)
		clear(scan[replica.BlobChunkSize : 2*replica.BlobChunkSize])
		require.True(t, bytes.Equal(scan, saved.Body))
	})
}

func TestQuarantineWaitsForABodyDiskThatCanReturn(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 1, ManualRepair: true, BodyDiskCount: 2}, func(t *testing.T, h *harness) {
		tile := bytes.Repeat([]byte("tile"), 50_000)
		h.putObject("tile", tile)
		disk := h.getFullestBodyDisk(0)
		disk.SetFailed(true)
		time.Sleep(time.Minute)
		require.ErrorContains(t, h.quarantineAll(), "mount that disk")
		require.True(t, h.getEntry(0, "otiles/tile").IsLive())
		disk.SetFailed(false)
		h.Nodes[0].Restart()
		time.Sleep(2 * time.Minute)
		require.NoError(t, h.quarantineAll())
		require.True(t, bytes.Equal(tile, h.readQuarantine()["object tiles/tile"].Body))
	})
}

func TestQuarantineWithoutSpaceDropsOnlyWhatItHasSaved(t *testing.T) {
	const diskBytes, tileCount, tileBytes = 400 << 20, 6, 1 << 20
	runCluster(t, testcluster.Options{Size: 1, ManualRepair: true, DiskBytes: diskBytes}, func(t *testing.T, h *harness) {
		for index := range tileCount {
			h.putObject(fmt.Sprint(index), bytes.Repeat([]byte{byte(index)}, tileBytes))
		}
		recordCount := len(h.listVersions())
		h.Nodes[0].FillDisk(diskBytes/20 + 5*tileBytes/2)
		err := h.quarantineAll()
		require.ErrorContains(t, err, "cannot save them in "+testcluster.QuarantineDirectory+": its file system needs")
		savedCount := len(h.readQuarantine())
		require.Positive(t, savedCount)
		require.Len(t, h.listVersions(), recordCount-savedCount)

		h.Nodes[0].FreeDisk()
		require.NoError(t, h.quarantineAll())
		require.Len(t, h.Nodes[0].ReadQuarantine(), recordCount)
	})
}

func TestJoinWithoutSpaceStallsVisiblyAndThenContinues(t *testing.T) {
	const diskBytes = 400 << 20
	runCluster(t, testcluster.Options{Size: 3, DiskBytes: diskBytes}, func(t *testing.T, h *harness) {
		h.putObject("kept", []byte("kept"))
		h.WaitUntilConverged()
		backup, tile := h.Nodes[1].CopyDisk(), bytes.Repeat([]byte("tile"), 1<<18)
		h.putObject("later", tile)
		h.WaitUntilConverged()
		h.Nodes[1].RestoreDisk(backup)
		id := h.Nodes[1].ResetHistory()
		h.Nodes[0].JoinHistory(id)
		h.Nodes[2].JoinHistory(id)
		for _, node := range h.Nodes {
			node.Start()
		}
		h.Nodes[0].FillDisk(diskBytes / 40)
		time.Sleep(time.Minute)
		// The cause stays visible during the next attempt.
		held := h.Hold(testcluster.Requests("Summarize", "Scan").From(0))
		h.WaitForMessages(held, 1)
		require.Contains(t, h.getReport(0).Blocker, "cannot save them in "+testcluster.QuarantineDirectory)
		held.Release()
		require.Contains(t, h.getReport(0).NextAction, "storage.quarantine_directory")
		require.True(t, h.getEntry(0, "otiles/later").IsLive())

		h.Nodes[0].FreeDisk()
		h.WaitUntilConverged()
		require.False(t, h.getEntry(0, "otiles/later").IsLive())
		require.True(t, bytes.Equal(tile, h.readQuarantine()["object tiles/later"].Body))
		require.NotContains(t, h.readQuarantine(), "object tiles/kept")
	})
}

// Each file operation of the quarantine fails in turn, and the power fails right after the attempt.
func TestQuarantineLosesNoRecordToAnErrorOrAPowerLoss(t *testing.T) {
	t.Parallel()
	for step, isReached := int64(1), true; isReached; step++ {
		synctest.Test(t, func(t *testing.T) {
			h := newHarness(t, testcluster.Options{Size: 1, ManualRepair: true})
			h.putObject("a/b", bytes.Repeat([]byte("tile"), 1000))
			var operationCount atomic.Int64
			h.Nodes[0].SetDiskHook(func(operation errorfs.Op) error {
				if strings.HasPrefix(operation.Path, testcluster.QuarantineDirectory) && operationCount.Add(1) == step {
					return errorfs.ErrInjected
				}
				return nil
			})
			err := h.quarantineAll()
			if isReached = operationCount.Load() >= step; !isReached {
				require.NoError(t, err)
				require.Greater(t, step, int64(20))
			}
			h.Nodes[0].SetDiskHook(nil)
			h.reboot(0)
			require.NoError(t, h.quarantineAll(), "step %d", step)
			require.Len(t, h.readQuarantine()["object tiles/a/b"].Body, 4000, "step %d", step)
		})
	}
}

// The second node saves a batch while the first is in the middle of its own.
func TestNodesThatShareAQuarantineKeepEachOthersBatches(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 1, ManualRepair: true}, func(t *testing.T, h *harness) {
		h.putObject("first", []byte("first"))
		h.putObject("second", []byte("second"))
		node, records := h.Nodes[0], h.listVersions()
		node.GetFS().TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40})
		save := func(nodeName string, records []record.KeyVersion, beforeRead func()) {
			options := quarantine.Options{FS: node.GetFS(), Directory: testcluster.QuarantineDirectory, NodeName: nodeName, Source: node.GetStore(), Now: time.Now}
			_, err := quarantine.New(options).Save(t.Context(), records, func(context.Context, int64) error { beforeRead(); return nil })
			require.NoError(t, err)
		}
		last := len(records) - 1
		save("a", records[:last], sync.OnceFunc(func() { save("b", records[last:], func() {}) }))
		saved := h.readQuarantine()
		require.Equal(t, "first second", string(saved["object tiles/first"].Body)+" "+string(saved["object tiles/second"].Body))
	})
}

func TestReportNamesTheQuarantineUntilItIsDeleted(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 1, ManualRepair: true}, func(t *testing.T, h *harness) {
		h.putObject("key", []byte("body"))
		require.Empty(t, h.getReport(0).QuarantineDirectory)
		require.NoError(t, h.quarantineAll())
		h.Nodes[0].Restart()
		h.StartRepair()
		time.Sleep(time.Hour)
		require.Equal(t, testcluster.QuarantineDirectory, h.getReport(0).QuarantineDirectory)
		require.Contains(t, h.readQuarantine(), "object tiles/key")
		require.NoError(t, h.Nodes[0].GetFS().RemoveAll(testcluster.QuarantineDirectory))
		time.Sleep(time.Minute)
		require.Empty(t, h.getReport(0).QuarantineDirectory)
	})
}

func TestQuarantineListsNoncurrentVersionsForAnImport(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 1, ManualRepair: true}, func(t *testing.T, h *harness) {
		h.putObject("key", []byte("null version"))
		require.NoError(t, h.Nodes[0].GetCatalog().EnableVersioning(t.Context(), testcluster.NewRootCaller(), "tiles"))
		h.putObject("key", []byte("current"))
		require.NoError(t, h.quarantineAll())
		saved := h.readQuarantine()
		require.Equal(t, "current", string(saved["object tiles/key"].Body))
		noncurrent := saved["version tiles/key?versionId=null"]
		require.Equal(t, "null version", string(noncurrent.Body))
		require.Equal(t, map[string]string{"stain": "DAPI"}, noncurrent.Object.Tags)
	})
}
