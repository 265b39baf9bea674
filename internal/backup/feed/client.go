package feed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"plenum/internal/record"
	"plenum/internal/wire"
)

// A call with content may take minutes on a slow link.
const (
	callTimeout    = 30 * time.Second
	contentTimeout = 5 * time.Minute
)

var (
	// ErrRevoked means that a majority no longer has the follower's credential.
	ErrRevoked = errors.New("the follower's credential has been revoked; create a new one with plenum backup init")
	// ErrDisconnected means that the node has closed the connection.
	ErrDisconnected = errors.New("the connection has ended")
	// ErrGone means that the node has no intact copy of a blob.
	ErrGone = errors.New("the node lacks the content")
)

// Transport carries the requests of one Session. After an error it can only be closed.
type Transport interface {
	// RoundTrip returns a reply that is valid until the next call.
	RoundTrip(ctx context.Context, request [][]byte) ([]byte, error)
	Close() error
}

// Client calls one Session. Its calls must not overlap, and the byte slices of a result are valid only until the next.
type Client struct{ Transport }

func (c Client) call(ctx context.Context, timeout time.Duration, method byte, request, reply wire.Message) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	data, err := c.RoundTrip(ctx, wireVersion.EncodeBuffers([]byte{method}, request))
	switch {
	case err != nil && (ctx.Err() != nil || os.IsTimeout(err)):
		return fmt.Errorf("no reply: %w", err)
	case err != nil:
		return fmt.Errorf("%w: %w", ErrDisconnected, err)
	case len(data) == 0:
		return fmt.Errorf("%w: empty reply", wire.ErrMalformed)
	case data[0] == statusOK:
		return wireVersion.Decode(data[1:], reply)
	case data[0] == statusRevoked:
		return ErrRevoked
	case data[0] == statusGone:
		return fmt.Errorf("%w: %s", ErrGone, data[1:])
	default:
		return errors.New(string(data[1:]))
	}
}

// GetState fails unless the node reaches a majority.
func (c Client) GetState(ctx context.Context) (*State, error) {
	state := new(State)
	return state, c.call(ctx, callTimeout, methodGetState, new(empty), state)
}

// OpenSnapshot fixes the version index that Summarize, Scan and ListMarks read, for up to MaxSnapshotAge.
func (c Client) OpenSnapshot(ctx context.Context) (*State, error) {
	state := new(State)
	return state, c.call(ctx, callTimeout, methodOpenSnapshot, new(empty), state)
}

// CloseSnapshot releases the snapshot before the session ends.
func (c Client) CloseSnapshot(ctx context.Context) error {
	return c.call(ctx, callTimeout, methodCloseSnapshot, new(empty), new(empty))
}

// Summarize returns the digest of each of ranges, which are ascending and disjoint.
func (c Client) Summarize(ctx context.Context, ranges []record.VersionRange) (digests []record.Digest, err error) {
	err = c.call(ctx, callTimeout, methodSummarize, (*rangeList)(&ranges), (*digestList)(&digests))
	if err == nil && len(digests) != len(ranges) {
		err = fmt.Errorf("%w: %d digests for %d ranges", wire.ErrMalformed, len(digests), len(ranges))
	}
	return digests, err
}

// Scan returns the first page of versions.
func (c Client) Scan(ctx context.Context, versions record.VersionRange) (*Page, error) {
	page := new(Page)
	err := c.call(ctx, callTimeout, methodScan, &versions, page)
	if err == nil && (!versions.Start.Less(page.End) || versions.End.Less(page.End)) {
		err = fmt.Errorf("%w: the page ends outside the requested range", wire.ErrMalformed)
	}
	return page, err
}

// ListMarks returns up to MaxKeys keys from start on, each with a version that the member may have acknowledged and lost.
func (c Client) ListMarks(ctx context.Context, start string) (marks []record.KeyVersion, err error) {
	err = c.call(ctx, callTimeout, methodListMarks, (*text)(&start), (*keyVersionList)(&marks))
	return marks, err
}

func (c Client) callForResults(ctx context.Context, method byte, request wire.Message, keyCount int) (results []Result, err error) {
	err = c.call(ctx, contentTimeout, method, request, (*resultList)(&results))
	if err == nil && (len(results) == 0 || len(results) > keyCount) {
		err = fmt.Errorf("%w: %d results for %d keys", wire.ErrMalformed, len(results), keyCount)
	}
	return results, err
}

// ReadRecords reads the first of keys at quorum, and at least one. Each read is linearizable.
func (c Client) ReadRecords(ctx context.Context, keys []string) ([]Result, error) {
	results, err := c.callForResults(ctx, methodReadRecords, (*keyList)(&keys), len(keys))
	for index := 0; index < len(results) && err == nil; index++ {
		if result := &results[index]; result.Failure == "" && (result.Record == nil || result.Record.Key != keys[index]) {
			err = fmt.Errorf("%w: result %d is not that of its key", wire.ErrMalformed, index)
		}
	}
	return results, err
}

// ReadBodies returns the bodies of the first of contents, which pairs keys with content versions. In
// place of one that is gone, it reads the key at quorum, and returns that record with its body.
func (c Client) ReadBodies(ctx context.Context, contents []record.KeyVersion) ([]Result, error) {
	return c.callForResults(ctx, methodReadBodies, (*keyVersionList)(&contents), len(contents))
}

// AppendBlob appends a range of a blob to output.
func (c Client) AppendBlob(ctx context.Context, output []byte, blob BlobRange) ([]byte, error) {
	var chunks chunkList
	if err := c.call(ctx, contentTimeout, methodReadBlob, &blob, &chunks); err != nil {
		return output, err
	} else if size := wire.GetSize(chunks); int64(size) != blob.Length {
		return output, fmt.Errorf("%w: %d bytes of a blob, expected %d", wire.ErrMalformed, size, blob.Length)
	}
	for _, chunk := range chunks {
		output = append(output, chunk...)
	}
	return output, nil
}

// ReportProgress stores progress in the cluster.
func (c Client) ReportProgress(ctx context.Context, progress Progress) error {
	return c.call(ctx, callTimeout, methodReportProgress, &progress, new(empty))
}
