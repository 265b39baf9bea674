package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/blobs"
	"plenum/internal/store/bodies"
	"plenum/internal/store/filesystem"
)

var background = context.Background()

// harness is a small store on a file system that can crash and fail.
type harness struct {
	*Store
	t       require.TestingT
	disk    *vfs.MemFS
	options Options
	faults  *faultSwitch
}

// faultSwitch forwards each file operation to a replaceable injector.
type faultSwitch struct {
	injector chan func(errorfs.Op) error
}

func (f *faultSwitch) String() string { return "fault switch" }

func (f *faultSwitch) MaybeError(operation errorfs.Op) error {
	inject := <-f.injector
	f.injector <- inject
	if inject == nil {
		return nil
	}
	return inject(operation)
}

func (h *harness) inject(inject func(errorfs.Op) error) {
	<-h.faults.injector
	h.faults.injector <- inject
}

// newHarness opens a store on disk, which the caller closes.
func newHarness(t require.TestingT, disk *vfs.MemFS, options Options) *harness {
	options.Directory, options.ClusterID, options.MemberCount = "/data", "test", 3
	// Tests of body files ask for them. The others cover the log, where format 1 has all bodies.
	options.MaxLogBodyBytes = cmp.Or(options.MaxLogBodyBytes, record.MaxBodySize)
	if options.Witness == nil {
		options.Witness = NewMemoryWitness()
	}
	h := &harness{t: t, options: options.WithSmallSizes(), faults: &faultSwitch{make(chan func(errorfs.Op) error, 1)}}
	h.faults.injector <- nil
	for _, path := range options.BodyDirectories {
		require.NoError(t, errors.Join(disk.MkdirAll(path, 0o700), filesystem.SyncDirectory(disk, "/")))
	}
	h.open(disk)
	return h
}

// runStoreTest runs test in a synctest bubble with a voting store.
func runStoreTest(t *testing.T, options Options, test func(*testing.T, *harness)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, vfs.NewCrashableMem(), options)
		defer func() { require.NoError(t, h.Close()) }()
		h.vote()
		synctest.Wait() // The jobs that run at Open could otherwise compact or cache what test writes.
		test(t, h)
	})
}

func (h *harness) open(disk *vfs.MemFS) {
	h.disk, h.options.FS = disk, errorfs.Wrap(disk, h.faults)
	var err error
	h.Store, err = Open(h.options)
	require.NoError(h.t, err)
}

func (h *harness) vote() {
	incarnation := max(h.GetHeader().Incarnations[0], h.votingState.Load().Gossip.Checkpoints[0].Incarnation) + 1
	require.NoError(h.t, h.BeginIncarnation(incarnation))
	require.NoError(h.t, h.StartVoting(incarnation))
}

// kill ends the store as kill -9 does: no flush, and unsynced data stays.
func (h *harness) kill() {
	h.lifecycle.Stop(errClosed)
	require.NoError(h.t, h.Close())
}

func (h *harness) restart() {
	h.kill()
	h.open(h.disk)
}

// crash restarts the store with only its synced data, but with its witness.
func (h *harness) crash() {
	h.kill()
	h.open(h.cloneDisk())
}

func (h *harness) cloneDisk() *vfs.MemFS { return h.disk.CrashClone(vfs.CrashCloneCfg{}) }

func makeBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}

func makeVersion(time uint64) record.Version { return record.Version{Time: time, Writer: 0x100} }

func makeObject(key string, time uint64, size int) replica.Item {
	return replica.Item{Body: makeBytes(time, size), Entry: replica.Entry{
		Record: record.Record{Key: key, Version: makeVersion(time), Size: int64(size), Metadata: makeBytes(time+1, 8)},
	}}
}

func makeTombstone(key string, time uint64) replica.Item {
	return replica.Item{Entry: replica.Entry{Record: record.Record{Key: key, Version: makeVersion(time), Tombstone: true}}}
}

func makeBlobObject(key string, time uint64, blobs ...record.Blob) replica.Item {
	item := makeObject(key, time, 0)
	for _, blob := range blobs {
		item.Blobs, item.Size = append(item.Blobs, blob), item.Size+blob.Size
	}
	return item
}

func (h *harness) tryApply(items ...replica.Item) (*replica.ApplyReply, error) {
	// The proof makes each item a vote, also after a restart has raised the promises.
	items = slices.Clone(items)
	for index := range items {
		items[index].Committed = true
	}
	return h.Apply(background, &replica.ApplyRequest{Origin: replica.Origin{Epoch: h.GetOperationEpoch()}, Items: items})
}

// apply returns the result of the first item.
func (h *harness) apply(items ...replica.Item) replica.ApplyResult {
	reply, err := h.tryApply(items...)
	require.NoError(h.t, err)
	return reply.Results[0]
}

func (h *harness) purge(items ...replica.Item) {
	request := &replica.PurgeRequest{}
	for index := range items {
		request.Tombstones = append(request.Tombstones, items[index].KeyVersion())
	}
	_, err := h.Purge(background, request)
	require.NoError(h.t, err)
}

func (h *harness) lookup(key string) *replica.LocalEntry {
	found := new(replica.LocalEntry)
	require.NoError(h.t, h.Lookup(key, found))
	return found
}

func (h *harness) readRange(found *replica.LocalEntry, offset, length int64) ([]byte, error) {
	reply, err := h.ReadEntryBody(context.Background(), found, offset, length)
	if err != nil {
		return nil, err
	}
	return reply.Data, nil
}

func (h *harness) read(key string) ([]byte, error) {
	found := h.lookup(key)
	return h.readRange(found, 0, found.BodySize())
}

func (h *harness) requireStored(items ...replica.Item) {
	for _, item := range items {
		found := h.lookup(item.Key)
		require.Equal(h.t, item.Record, found.Record)
		require.False(h.t, found.Damaged, item.Key)
		body, err := h.read(item.Key)
		require.NoError(h.t, err)
		require.True(h.t, bytes.Equal(item.Body, body), "body of %s", item.Key)
	}
}

func (h *harness) getStatus() *replica.StatusReply {
	status, err := h.GetStatus(background, &replica.StatusRequest{})
	require.NoError(h.t, err)
	return status
}

// verify runs Verify on a copy of the durable files.
func (h *harness) verify() VerifyReport {
	report, err := Verify(background, Options{FS: h.cloneDisk(), Directory: "/data"}.WithSmallSizes())
	require.NoError(h.t, err)
	return report
}

func (h *harness) scrub() {
	for complete := false; !complete; {
		progress, err := h.ScrubNext(background, 100_000)
		require.NoError(h.t, err)
		complete = progress.PassComplete
	}
}

func getBlobContent(blob record.Blob) []byte { return makeBytes(uint64(blob.ID[0]), int(blob.Size)) }

func (h *harness) writeBlob(id byte, size int64) record.Blob {
	blob := record.Blob{ID: record.BlobID{id}, Size: size}
	content := getBlobContent(blob)
	for offset, last := int64(0), false; !last; offset += replica.BlobChunkSize {
		last = offset+replica.BlobChunkSize >= size
		data := content[offset:min(offset+replica.BlobChunkSize, size)]
		_, err := h.WriteBlob(background, &replica.WriteBlobRequest{ID: blob.ID, Offset: offset, Last: last, Data: data})
		require.NoError(h.t, err)
	}
	return blob
}

func (h *harness) getPreferredDisk(id record.BlobID) string { return h.bodies.ListDisks(id[:])[0].Path }

// findBlobPath returns the path of the complete file of a blob. It searches unresponsive disks last.
func (h *harness) findBlobPath(id record.BlobID) string {
	directories := []string{h.directory.GetPath(blobs.DirectoryName)}
	for _, disk := range slices.Backward(h.bodies.ListDisks(id[:])) {
		position := 0
		if !h.bodies.IsResponsive(disk) {
			position = len(directories)
		}
		directories = slices.Insert(directories, position, h.fs.PathJoin(disk.Path, bodies.BlobsName))
	}
	index := slices.IndexFunc(directories, func(directory string) bool {
		_, err := h.fs.Stat(h.fs.PathJoin(directory, id.String()))
		return err == nil
	})
	require.GreaterOrEqual(h.t, index, 0, "no directory has blob %s", id)
	return h.fs.PathJoin(directories[index], id.String())
}

func (h *harness) listFiles(directory, suffix string) (paths []string) {
	names, err := h.disk.List(h.directory.GetPath(directory))
	require.NoError(h.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, h.directory.GetPath(directory, name))
		}
	}
	slices.Sort(paths)
	return paths
}

func (h *harness) readFile(path string) []byte {
	data, err := h.disk.UnsafeGetFileDataBuffer(path)
	require.NoError(h.t, err)
	return bytes.Clone(data)
}

// flipBit durably corrupts a byte in place. A negative offset counts from the end.
func (h *harness) flipBit(path string, offset int64) {
	data := h.readFile(path)
	offset = (offset + int64(len(data))) % int64(len(data))
	file, err := h.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(h.t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{data[offset] ^ 4}, offset)
	require.NoError(h.t, err)
	require.NoError(h.t, file.Sync())
}

func (h *harness) replaceFile(path string, data []byte) {
	file, err := h.disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(h.t, err)
	defer file.Close()
	_, err = file.WriteAt(data, 0) // With -race, Write modifies its argument.
	require.NoError(h.t, err)
	require.NoError(h.t, file.Sync())
	require.NoError(h.t, filesystem.SyncDirectory(h.fs, h.disk.PathDir(path)))
}

func (h *harness) corruptBody(key string, offset int64) {
	location := h.lookup(key).Location
	h.flipBit(h.getBodyPath(location), location.Offset+offset)
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}
