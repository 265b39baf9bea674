package quorum

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

const (
	// uploadWindow is the number of chunks by which a member may trail the
	// reader. It bounds the memory of an upload.
	uploadWindow = 4
	// An upload waits for members outside the fastest majority for at most
	// stragglerDelay plus a quarter of its duration, and then leaves them to
	// anti-entropy, unless the majority turns out to depend on them.
	stragglerDelay = 100 * time.Millisecond
)

// blobChunk is a request and one reference to the buffer that holds its data.
type blobChunk struct {
	request *replica.WriteBlobRequest
	buffer  *recycle.Shared
}

// upload streams one blob to all members, each at its own pace.
type upload struct {
	coordinator *Coordinator
	queues      [record.MaxMembers]chan blobChunk
	results     chan result[struct{}]
	// active members have not failed or been dropped.
	active cluster.Set
	// refusing members are overloaded or have no space.
	refusing cluster.Set
	// unacknowledged counts each member's chunks in flight.
	unacknowledged [record.MaxMembers]int
	failure        error
	started        time.Time
	// stragglerTime was spent waiting although a majority had no chunk in flight.
	stragglerTime time.Duration
}

// UploadBlob stores content as a new blob on a majority. A record must refer to
// the blob soon, or it is deleted. An error from content is returned wrapped.
func (c *Coordinator) UploadBlob(ctx context.Context, content io.Reader) (record.Blob, error) {
	var blob record.Blob
	c.readRandom(blob.ID[:])
	u := &upload{
		coordinator: c,
		results:     make(chan result[struct{}], uploadWindow*c.cluster.Size()),
		active:      c.configuration.Members,
		failure:     ErrNoQuorum,
		started:     time.Now(),
	}
	for member := range u.active.All() {
		u.queues[member] = make(chan blobChunk, uploadWindow)
		go u.send(member)
		defer closeQueue(u.queues[member])
	}
	for last := false; !last; {
		if err := u.waitForMembers(ctx, uploadWindow-1); err != nil {
			return blob, err
		}
		buffer, data, err := readChunk(content)
		if last = errors.Is(err, io.EOF); err != nil && !last {
			return blob, fmt.Errorf("read content at offset %d: %w", blob.Size, err)
		}
		request := &replica.WriteBlobRequest{ID: blob.ID, Offset: blob.Size, Last: last, Data: data}
		for member := range u.active.All() {
			u.unacknowledged[member]++
			buffer.Retain()
			u.queues[member] <- blobChunk{request, buffer}
		}
		buffer.Release()
		blob.Size += int64(len(data))
		if err := c.WaitForScheduler(ctx, scheduler.ClassScan, scheduler.Cost{Bytes: int64(len(data))}); err != nil {
			return blob, err
		}
	}
	if err := u.waitForMembers(ctx, 0); err != nil {
		return blob, err
	}
	return blob, u.completeMajority(ctx, blob)
}

// closeQueue gives a straggler refusalDelay for its remaining chunks. A call to a hung disk would keep them forever.
func closeQueue(queue chan blobChunk) {
	if close(queue); len(queue) > 0 {
		time.AfterFunc(refusalDelay, func() { discardChunks(queue) })
	}
}

func discardChunks(queue chan blobChunk) {
	for chunk := range queue {
		chunk.buffer.Release()
	}
}

// getCandidates returns the members that have left the stream, and could still take a copy of the blob.
func (u *upload) getCandidates() cluster.Set {
	return u.coordinator.getVoters() &^ (u.active | u.refusing)
}

// completeMajority copies blob from the active members, which hold all of it, until a majority does. That is
// necessary if a member has failed after the stragglers were dropped.
func (u *upload) completeMajority(ctx context.Context, blob record.Blob) error {
	c := u.coordinator
	if c.configuration.IsMajority(u.active) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, candidates := c.newBlobReader(u.active), u.getCandidates()
	results := make(chan result[struct{}], candidates.Count())
	for member := range candidates.All() {
		go func() {
			results <- result[struct{}]{member: member, err: reader.CopyBlob(ctx, c.replicas[member], blob)}
		}()
	}
	for range candidates.Count() {
		received := <-results
		if received.err != nil {
			u.dropFailedMember(received.member, received.err)
			continue
		}
		u.active.Add(received.member)
		if c.configuration.IsMajority(u.active) {
			return nil
		}
	}
	return u.describeFailure()
}

func (u *upload) describeFailure() error {
	c, cause := u.coordinator, u.failure
	if errors.Is(cause, ErrDiskFull) && c.configuration.IsMajority(u.active|u.getCandidates()) {
		cause = ErrNoQuorum // Enough voters may have space, so the client should retry.
	}
	return fmt.Errorf("%w: %d of %d nodes accept the content and %d are required",
		c.explainRefusal(cause), u.active.Count(), c.cluster.Size(), c.configuration.GetMajoritySize())
}

// readChunk differs from io.ReadFull in keeping io.EOF, the end of verified
// content, apart from io.ErrUnexpectedEOF, a truncated upload.
func readChunk(content io.Reader) (buffer *recycle.Shared, data []byte, err error) {
	// The first Read may wait for memory or for a slow client, so it precedes the allocation.
	probe := make([]byte, 1)
	size, err := content.Read(probe)
	buffer = recycle.NewShared(replica.BlobChunkSize)
	data = buffer.GetBytes()
	copy(data, probe)
	for size < len(data) && err == nil {
		var count int
		count, err = content.Read(data[size:])
		size += count
	}
	return buffer, data[:size], err
}

func (u *upload) send(member int) {
	c := u.coordinator
	defer discardChunks(u.queues[member])
	for chunk := range u.queues[member] {
		err := replica.WriteChunk(c.lifetime, c.replicas[member], chunk.request)
		if err == nil {
			// A call that failed may still be reading the data.
			chunk.buffer.Release()
		}
		if u.results <- (result[struct{}]{member: member, err: err}); err != nil {
			return
		}
	}
}

// waitForMembers waits until every active member has at most limit chunks in
// flight, and drops those that fail or straggle.
func (u *upload) waitForMembers(ctx context.Context, limit int) error {
	c := u.coordinator
	for {
		var ready, idle cluster.Set
		for member := range u.active.All() {
			if u.unacknowledged[member] <= limit {
				ready.Add(member)
			}
			if u.unacknowledged[member] == 0 {
				idle.Add(member)
			}
		}
		if u.active == 0 || !c.configuration.IsMajority(u.active|u.getCandidates()) {
			return u.describeFailure()
		}
		if ready == u.active {
			return nil
		}
		var deadline <-chan time.Time
		waitStarted := time.Now()
		if c.configuration.IsMajority(idle) {
			deadline = time.After(stragglerDelay + waitStarted.Sub(u.started)/4 - u.stragglerTime)
		}
		select {
		case received := <-u.results:
			u.accept(received.member, received.err)
		case <-deadline:
			// The remaining members start with a new allowance.
			u.active, u.stragglerTime, deadline = ready, 0, nil
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrNoQuorum, ctx.Err())
		}
		if deadline != nil {
			u.stragglerTime += time.Since(waitStarted)
		}
	}
}

func (u *upload) accept(member int, err error) {
	u.unacknowledged[member]--
	if err != nil {
		u.dropFailedMember(member, err)
	}
}

func (u *upload) dropFailedMember(member int, err error) {
	u.active.Remove(member)
	if cause := findCause([]error{err}, ErrDiskFull, ErrOverloaded); cause != nil {
		u.failure = cause
		u.refusing.Add(member)
	}
}
