package content

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/members"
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

// transferResult is the outcome of a chunk or a copy for member.
type transferResult struct {
	member int
	err    error
}

// upload streams one blob to all members, each at its own pace.
type upload struct {
	cluster.Configuration
	client  *members.Client
	reader  *Reader
	space   *Space
	queues  [record.MaxMembers]chan blobChunk
	results chan transferResult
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

// UploadBlob stores content as the new blob id on a majority. A record must refer to
// the blob soon, or it is deleted. An error from content is returned wrapped.
func UploadBlob(ctx context.Context, reader *Reader, space *Space, id record.BlobID, content io.Reader) (record.Blob, error) {
	c, blob := reader.client, record.Blob{ID: id}
	u := &upload{
		Configuration: c.GetConfiguration(),
		client:        c,
		reader:        reader,
		space:         space,
		results:       make(chan transferResult, uploadWindow*record.MaxMembers),
		active:        c.GetConfiguration().Members,
		failure:       members.ErrNoQuorum,
		started:       time.Now(),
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

// closeQueue gives a straggler members.RefusalDelay for its remaining chunks. A call to a hung disk would keep them forever.
func closeQueue(queue chan blobChunk) {
	if close(queue); len(queue) > 0 {
		time.AfterFunc(members.RefusalDelay, func() { discardChunks(queue) })
	}
}

func discardChunks(queue chan blobChunk) {
	for chunk := range queue {
		chunk.buffer.Release()
	}
}

// getCandidates returns the members that have left the stream, and could still take a copy of the blob.
func (u *upload) getCandidates() cluster.Set {
	return u.client.GetVoters() &^ (u.active | u.refusing)
}

// completeMajority copies blob from the active members, which hold all of it, until a majority does. That is
// necessary if a member has failed after the stragglers were dropped.
func (u *upload) completeMajority(ctx context.Context, blob record.Blob) error {
	c := u.client
	if u.IsMajority(u.active) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, candidates := u.reader.NewBlobReader(u.active), u.getCandidates()
	results := make(chan transferResult, candidates.Count())
	for member := range candidates.All() {
		go func() {
			results <- transferResult{member: member, err: reader.CopyBlob(ctx, c.GetReplica(member), blob)}
		}()
	}
	for range candidates.Count() {
		received := <-results
		if received.err != nil {
			u.dropFailedMember(received.member, received.err)
			continue
		}
		u.active.Add(received.member)
		if u.IsMajority(u.active) {
			return nil
		}
	}
	return u.describeFailure()
}

func (u *upload) describeFailure() error {
	cause := u.failure
	if errors.Is(cause, replica.ErrDiskFull) && u.IsMajority(u.active|u.getCandidates()) {
		cause = members.ErrNoQuorum // Enough voters may have space, so the client should retry.
	}
	return fmt.Errorf("%w: %d of %d nodes accept the content and %d are required",
		u.space.ExplainRefusal(cause), u.active.Count(), u.Members.Count(), u.GetMajoritySize())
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
	c := u.client
	defer discardChunks(u.queues[member])
	for chunk := range u.queues[member] {
		err := replica.WriteChunk(c.Lifetime, c.GetReplica(member), chunk.request)
		if err == nil {
			// A call that failed may still be reading the data.
			chunk.buffer.Release()
		}
		if u.results <- (transferResult{member: member, err: err}); err != nil {
			return
		}
	}
}

// waitForMembers waits until every active member has at most limit chunks in
// flight, and drops those that fail or straggle.
func (u *upload) waitForMembers(ctx context.Context, limit int) error {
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
		if u.active == 0 || !u.IsMajority(u.active|u.getCandidates()) {
			return u.describeFailure()
		}
		if ready == u.active {
			return nil
		}
		var deadline <-chan time.Time
		waitStarted := time.Now()
		if u.IsMajority(idle) {
			deadline = time.After(stragglerDelay + waitStarted.Sub(u.started)/4 - u.stragglerTime)
		}
		select {
		case received := <-u.results:
			u.accept(received.member, received.err)
		case <-deadline:
			// The remaining members start with a new allowance.
			u.active, u.stragglerTime, deadline = ready, 0, nil
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", members.ErrNoQuorum, ctx.Err())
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
	if cause := members.FindCause([]error{err}, replica.ErrDiskFull, replica.ErrOverloaded); cause != nil {
		u.failure = cause
		u.refusing.Add(member)
	}
}
