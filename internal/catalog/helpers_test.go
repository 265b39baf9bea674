package catalog_test

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

const (
	bucket      = "tiles"
	minPartSize = 5 << 20
	// blobCleanupTime is long enough for a store to delete unreferenced blobs.
	blobCleanupTime = 2 * time.Minute
)

var (
	newRoot    = testcluster.NewRootCaller
	newContent = testcluster.NewContent
)

// fixture is a three-node cluster with one bucket and no background work.
type fixture struct {
	*testcluster.Cluster
	t   testing.TB
	ctx context.Context
}

// runFixture runs test in virtual time.
func runFixture(t *testing.T, test func(t *testing.T, f *fixture), configure ...func(*catalog.Options)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, configure...)) })
}

func newFixture(t *testing.T, configure ...func(*catalog.Options)) *fixture {
	options := testcluster.Options{Size: 3, ManualRepair: true, ConfigureStore: func(options *store.Options) { options.NewBlobGrace = time.Minute }}
	if len(configure) > 0 {
		options.ConfigureCatalog = configure[0]
	}
	f := &fixture{Cluster: testcluster.New(t, options), t: t, ctx: t.Context()}
	require.NoError(t, f.getCatalog(0).CreateBucket(f.ctx, newRoot(), bucket))
	f.waitForReplicas()
	return f
}

func withUploadExpiry(expiry time.Duration) func(*catalog.Options) {
	return func(options *catalog.Options) { options.UploadExpiry = expiry }
}

func (f *fixture) getCatalog(member int) *catalog.Catalog { return f.Nodes[member].GetCatalog() }

// waitForReplicas waits for the copies of a write that follow its acknowledgment.
func (f *fixture) waitForReplicas() { f.WaitUntilConverged() }

func (f *fixture) putObject(member int, key string, body []byte) error {
	return f.putObjectIf(member, key, body, catalog.Condition{})
}

var ifAbsent = catalog.Condition{IfAbsent: true}

func (f *fixture) putObjectIf(member int, key string, body []byte, condition catalog.Condition) error {
	content := newContent(body)
	_, err := f.getCatalog(member).PutObject(f.ctx, newRoot(), bucket, key, catalog.Attributes{}, content, condition)
	return err
}

func (f *fixture) deleteObjects(member int, keys ...string) error {
	return f.getCatalog(member).DeleteObjects(f.ctx, newRoot(), bucket, keys)
}

func (f *fixture) deleteBucket(member int) error {
	return f.getCatalog(member).DeleteBucket(f.ctx, newRoot(), bucket)
}

func (f *fixture) recreateBucket() {
	require.NoError(f.t, f.deleteBucket(1))
	require.NoError(f.t, f.getCatalog(1).CreateBucket(f.ctx, newRoot(), bucket))
}

func selectAll(object *catalog.Object, _ bool) (catalog.Range, error) {
	return catalog.Range{Length: object.Size}, nil
}

func (f *fixture) readObject(member int, caller *catalog.Caller, key string) (*catalog.Object, []byte, error) {
	object, body, err := f.getCatalog(member).GetObject(f.ctx, caller, bucket, key, selectAll)
	if body == nil {
		return object, nil, err
	}
	defer body.Close()
	content, err := io.ReadAll(body)
	return object, content, err
}

// requireBody reads key through every running node.
func (f *fixture) requireBody(key string, expected []byte) (object *catalog.Object) {
	f.t.Helper()
	for _, node := range f.Nodes {
		if node.IsRunning() {
			var content []byte
			var err error
			object, content, err = f.readObject(node.Member, newRoot(), key)
			require.NoError(f.t, err, "node %d", node.Member)
			require.True(f.t, slices.Equal(expected, content), "node %d: expected %.20q (%d bytes), got %.20q (%d bytes)",
				node.Member, expected, len(expected), content, len(content))
		}
	}
	return object
}

func (f *fixture) requireAbsent(key string) {
	f.t.Helper()
	for _, node := range f.Nodes {
		_, _, err := f.readObject(node.Member, newRoot(), key)
		require.ErrorIs(f.t, err, catalog.ErrNoSuchKey)
	}
}

func (f *fixture) createKey(template catalog.AccessKey) *catalog.Caller {
	key, err := f.getCatalog(0).CreateAccessKey(f.ctx, template)
	require.NoError(f.t, err)
	return &catalog.Caller{AccessKeyID: key.ID}
}

func (f *fixture) createUpload(key string, sum catalog.Checksum) *catalog.Upload {
	upload, err := f.getCatalog(0).CreateUpload(f.ctx, newRoot(), bucket, key, catalog.Attributes{}, sum)
	require.NoError(f.t, err)
	return upload
}

func (f *fixture) uploadPart(member int, upload *catalog.Upload, number int, body []byte) (*catalog.Part, error) {
	return f.getCatalog(member).UploadPart(f.ctx, newRoot(), bucket, upload.Key, upload.ID, number, func(upload *catalog.Upload) (catalog.Content, error) {
		return checksummedContent{newContent(body), computeChecksum(upload.Checksum.Algorithm, body)}, nil
	})
}

// uploadParts sends each body through another node, and returns the request that completes them.
func (f *fixture) uploadParts(upload *catalog.Upload, bodies ...[]byte) catalog.Completion {
	completion := catalog.Completion{Size: -1}
	for index, body := range bodies {
		part, err := f.uploadPart(index%len(f.Nodes), upload, index+1, body)
		require.NoError(f.t, err)
		completion.Parts = append(completion.Parts, catalog.CompletedPart{Number: part.Number, MD5: part.MD5, Checksum: part.Checksum})
	}
	return completion
}

func (f *fixture) completeUpload(member int, upload *catalog.Upload, completion catalog.Completion) (*catalog.Object, error) {
	return f.getCatalog(member).CompleteUpload(f.ctx, newRoot(), bucket, upload.Key, upload.ID, completion)
}

func (f *fixture) abortUpload(member int, upload *catalog.Upload) error {
	return f.getCatalog(member).AbortUpload(f.ctx, newRoot(), bucket, upload.Key, upload.ID)
}

// listLocalRecords returns the live records of one key space on one node's disk.
func (f *fixture) listLocalRecords(member int, space string) (records []record.Record) {
	reply, err := f.Nodes[member].GetStore().List(f.ctx, &replica.ListRequest{Prefix: space, Start: space, Limit: 1000})
	require.NoError(f.t, err)
	for _, entry := range reply.Entries {
		if entry.IsLive() {
			records = append(records, entry.Record)
		}
	}
	return records
}

// startSweeper runs one node's sweeper until the test ends.
func (f *fixture) startSweeper(member int) {
	done := startCall(func() error { f.getCatalog(member).RunSweeper(f.ctx); return nil })
	f.t.Cleanup(func() { <-done })
}

// startCall runs call in the background.
func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

// selectWrites selects the requests that store a record of a key space.
func selectWrites(space string) testcluster.Filter {
	return testcluster.Requests("Apply").And(func(message *testcluster.Message) bool {
		return getFirstItem(message).Key[:1] == space
	})
}

func getFirstItem(message *testcluster.Message) *replica.Item {
	return &message.Request.(*replica.ApplyRequest).Items[0]
}

// holdCall starts call and returns once filter has held a request to each node.
// The returned function delivers those requests and returns the result of call.
func (f *fixture) holdCall(filter testcluster.Filter, call func() error) (resume func() error) {
	synctest.Wait() // The last copies of earlier writes must not be held.
	held := f.Hold(filter)
	result := startCall(call)
	f.WaitForMessages(held, len(f.Nodes))
	held.Disable()
	return func() error {
		held.Release()
		return <-result
	}
}

func generateBody(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(body)
	return body
}

func computeChecksum(algorithm checksum.Algorithm, body []byte) catalog.Checksum {
	if algorithm == checksum.None {
		return catalog.Checksum{}
	}
	hash := algorithm.NewHash()
	hash.Write(body)
	return catalog.Checksum{Algorithm: algorithm, Value: hash.Sum(nil)}
}

type checksummedContent struct {
	catalog.Content
	sum catalog.Checksum
}

func (c checksummedContent) GetDigests() ([16]byte, catalog.Checksum) {
	digest, _ := c.Content.GetDigests()
	return digest, c.sum
}

// streamedContent declares size bytes, whatever its reader gives.
type streamedContent struct {
	io.Reader
	size int
}

func (c streamedContent) GetSize() int64 { return int64(c.size) }

func (c streamedContent) GetDigests() ([16]byte, catalog.Checksum) {
	return [16]byte{}, catalog.Checksum{}
}

// hookedContent calls hook before its first Read.
type hookedContent struct {
	catalog.Content
	hook func()
}

func (c *hookedContent) Read(buffer []byte) (int, error) {
	if hook := c.hook; hook != nil {
		c.hook = nil
		hook()
	}
	return c.Content.Read(buffer)
}
