package replica

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
)

// blobReplica holds blobs in memory, and stores an item once it has its blobs.
type blobReplica struct {
	Replica
	// mutex guards what ReadBlob and WriteBlob change.
	mutex                 sync.Mutex
	complete, partial     map[record.BlobID][]byte
	readDelay             time.Duration
	applyErr, writeErr    error
	readCount, applyCount int
}

func newBlobReplica() *blobReplica {
	return &blobReplica{complete: map[record.BlobID][]byte{}, partial: map[record.BlobID][]byte{}}
}

// addItem creates one blob of each size, and returns an item that lists them.
func (r *blobReplica) addItem(sizes ...int) (item Item) {
	for _, size := range sizes {
		id := record.BlobID{byte(len(r.complete))}
		r.complete[id] = bytes.Repeat([]byte{id[0], 100, 200}, size)[:size]
		item.Blobs = append(item.Blobs, record.Blob{ID: id, Size: int64(size)})
	}
	return item
}

func (r *blobReplica) Apply(_ context.Context, request *ApplyRequest) (*ApplyReply, error) {
	r.applyCount++
	reply := &ApplyReply{Results: make([]ApplyResult, len(request.Items))}
	for index, item := range request.Items {
		for _, blob := range item.Blobs {
			if _, found := r.complete[blob.ID]; !found {
				result := &reply.Results[index]
				result.Outcome, result.MissingBlobs = BlobsMissing, append(result.MissingBlobs, blob)
			}
		}
	}
	return reply, r.applyErr
}

func (r *blobReplica) ReadBlob(ctx context.Context, request *ReadBlobRequest) (*DataReply, error) {
	r.mutex.Lock()
	r.readCount++
	r.mutex.Unlock()
	select {
	case <-time.After(r.readDelay):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	data, found := r.complete[request.ID]
	if !found {
		return nil, ErrGone
	}
	return &DataReply{Data: data[request.Offset:][:request.Length]}, nil
}

func (r *blobReplica) WriteBlob(_ context.Context, request *WriteBlobRequest) (*Header, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writeErr != nil {
		return nil, r.writeErr
	}
	if request.Offset != int64(len(r.partial[request.ID])) || !request.Last && len(request.Data) != BlobChunkSize {
		return nil, ErrGone
	}
	r.partial[request.ID] = append(r.partial[request.ID], request.Data...)
	if request.Last {
		r.complete[request.ID] = r.partial[request.ID]
	}
	return &Header{}, nil
}

func applyItems(t *testing.T, target Replica, sources []BlobSource, items ...Item) (outcomes []ApplyOutcome) {
	reply, err := ApplyWithBlobs(t.Context(), target, &ApplyRequest{Items: items}, &BlobReader{Sources: sources})
	require.NoError(t, err)
	for _, result := range reply.Results {
		outcomes = append(outcomes, result.Outcome)
	}
	return outcomes
}

func TestApplyWithBlobsCopiesBlobsOfEverySize(t *testing.T) {
	source, target := newBlobReplica(), newBlobReplica()
	item := source.addItem(0, 1, BlobChunkSize-1, BlobChunkSize, BlobChunkSize+1, 3*BlobChunkSize)
	require.Equal(t, []ApplyOutcome{Stored, Stored}, applyItems(t, target, []BlobSource{source}, item, item))
	for id, expected := range source.complete {
		require.True(t, bytes.Equal(expected, target.complete[id]), "blob %s", id)
	}
	require.Equal(t, 9, source.readCount, "a shared blob is copied once")
}

func TestApplyWithBlobsStoresOtherItemsWhenBlobIsLost(t *testing.T) {
	source, target := newBlobReplica(), newBlobReplica()
	lost, intact := source.addItem(10), source.addItem(10)
	delete(source.complete, lost.Blobs[0].ID)
	require.Equal(t, []ApplyOutcome{BlobsMissing, Stored}, applyItems(t, target, []BlobSource{source}, lost, intact))
}

func TestApplyWithBlobsReportsFailedCopyAsMissing(t *testing.T) {
	source, target := newBlobReplica(), newBlobReplica()
	item := source.addItem(10)
	require.Equal(t, []ApplyOutcome{BlobsMissing}, applyItems(t, target, nil, item))
	target.writeErr = ErrGone
	require.Equal(t, []ApplyOutcome{BlobsMissing}, applyItems(t, target, []BlobSource{source}, item))
	target.writeErr = ErrDiskFull
	require.Equal(t, []ApplyOutcome{NoSpace}, applyItems(t, target, []BlobSource{source}, item))
}

func TestApplyWithBlobsReturnsApplyError(t *testing.T) {
	target := newBlobReplica()
	target.applyErr = ErrFenced
	_, err := ApplyWithBlobs(t.Context(), target, &ApplyRequest{}, &BlobReader{})
	require.ErrorIs(t, err, ErrFenced)
}

func TestApplyWithBlobsTriesUnresponsiveSourceOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unresponsive, source, target := newBlobReplica(), newBlobReplica(), newBlobReplica()
		unresponsive.readDelay = time.Hour
		started := time.Now()
		require.Equal(t, []ApplyOutcome{Stored}, applyItems(t, target, []BlobSource{unresponsive, source}, source.addItem(3*BlobChunkSize, 1)))
		require.Equal(t, chunkTimeout, time.Since(started))
	})
}

func TestLongCopyAppliesAgainToRefreshCopiedBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := newBlobReplica(), newBlobReplica()
		source.readDelay = blobRefreshInterval/10 + time.Second
		require.Equal(t, []ApplyOutcome{Stored}, applyItems(t, target, []BlobSource{source}, source.addItem(make([]int, 27)...)))
		require.Equal(t, 4, target.applyCount)
	})
}

func TestBlobsOfOneRecordAreCopiedConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := newBlobReplica(), newBlobReplica()
		source.readDelay = time.Second
		request, started := &ApplyRequest{Items: []Item{source.addItem(slices.Repeat([]int{10}, 12)...)}}, time.Now()
		reply, err := ApplyWithBlobs(t.Context(), target, request, &BlobReader{Sources: []BlobSource{source}, Concurrency: 4})
		require.NoError(t, err)
		require.Equal(t, Stored, reply.Results[0].Outcome)
		require.Equal(t, source.complete, target.complete)
		require.Equal(t, 3*time.Second, time.Since(started))
	})
}

func TestReadChunkJoinsErrorsOfAllSources(t *testing.T) {
	unreachable := NewClient(transportFunc(func(Lane, []byte) ([]byte, error) { return nil, ErrUnreachable }))
	reader := BlobReader{Sources: []BlobSource{unreachable, newBlobReplica()}}
	_, err := reader.ReadChunk(t.Context(), record.BlobID{}, 0, 1)
	require.ErrorIs(t, err, ErrUnreachable)
	require.ErrorIs(t, err, ErrGone)
}

func (transportFunc) GetProtocolVersion() int { return ProtocolVersion }
