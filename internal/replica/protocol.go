package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/recycle"
	"plenum/internal/wire"
)

// MaxMessageSize bounds an encoded request or reply.
const MaxMessageSize = 32 << 20

// MaxUnacknowledgedBytes bounds the large writes that a member has sent and that a majority has not answered yet. A
// transport queues several times as much for each peer, and so refuses them only for peers that trail the majority.
const MaxUnacknowledgedBytes = 64 << 20

// MinRecycledSize is the size from which a buffer of a request may be reused after a call that failed.
const MinRecycledSize = 64 << 10

// Lane is a class of traffic with its own connection and bounded queue, so that
// no class waits behind another.
type Lane uint8

// The lanes, from the most to the least latency-sensitive.
const (
	LaneQuery  Lane = iota // Version queries and status.
	LaneRead               // Content for client reads.
	LaneWrite              // Client writes and write-backs.
	LaneBlob               // Listings, uploads of blobs, and reads of scans.
	LaneRepair             // Anti-entropy and tombstone collection.
	LaneCount
)

// Transport carries requests to one member's Serve function.
type Transport interface {
	// GetProtocolVersion returns the version in which to encode the next request.
	// A reconnect can change it at any time.
	GetProtocolVersion() int
	// RoundTrip sends the concatenation of request and returns the reply, which
	// the caller owns. After an error it may keep reading those buffers of request
	// that are smaller than MinRecycledSize.
	// Its errors are ErrUnreachable, ErrOverloaded, ErrTooLarge and that of ctx.
	RoundTrip(ctx context.Context, lane Lane, request [][]byte) ([]byte, error)
}

// errUnsupportedVersion means that the request had no effect because of its protocol version.
var errUnsupportedVersion = errors.New("unsupported protocol version")

// A request is a method byte, a protocol version byte and a message. A reply is a
// status byte and then an error text, or a message in the request's version.
// Status 0 is success, and status i+1 is remoteErrors[i], so that list only grows.
var remoteErrors = []error{
	ErrUnclassified, errUnsupportedVersion, ErrOverloaded, ErrNotVoting, ErrFenced, ErrGuardFailed,
	ErrGone, ErrDamaged, ErrDiskFull, ErrFailed, ErrTooLarge, ErrUnreachable,
}

// remoteError has the text of a peer's error and the identity of its cause.
type remoteError struct {
	text  string
	cause error
}

func (e *remoteError) Error() string { return e.text }
func (e *remoteError) Unwrap() error { return e.cause }

// Serve runs an encoded request on target and returns the encoded reply. The
// caller may then reuse request, unless ctx has ended: the target copies what
// it retains or returns, but may still be committing an abandoned request.
func Serve(ctx context.Context, target Replica, request []byte) [][]byte {
	encoded, _ := ServeRecyclable(ctx, target, request)
	return encoded
}

// ServeRecyclable is Serve. Releasing content recycles those buffers of encoded that have at least MinRecycledSize bytes.
func ServeRecyclable(ctx context.Context, target Replica, request []byte) (encoded [][]byte, content ContentBuffers) {
	if len(request) < 2 {
		return EncodeError(fmt.Errorf("%w: request of %d bytes", wire.ErrMalformed, len(request))), content
	}
	version := int(request[1])
	if !SupportedVersions.Contains(version) {
		return EncodeError(fmt.Errorf("%w %d, expected %v", errUnsupportedVersion, version, SupportedVersions)), content
	}
	reply, err := dispatch(ctx, target, request)
	if err != nil {
		return EncodeError(err), content
	}
	if owner, ok := reply.(contentOwner); ok {
		content = *owner.getContentBuffers()
	}
	encoded = wire.Version(version).EncodeBuffers([]byte{0}, reply)
	if size := wire.GetSize(encoded); size > MaxMessageSize {
		return EncodeError(fmt.Errorf("%w: reply has %d bytes", ErrTooLarge, size)), content
	}
	return encoded, content
}

// EncodeError returns the reply to a request that has failed with err.
func EncodeError(err error) [][]byte {
	index := max(0, slices.IndexFunc(remoteErrors, func(cause error) bool { return errors.Is(err, cause) }))
	return [][]byte{append([]byte{byte(index + 1)}, err.Error()...)}
}

// invoke decodes data, which is a request without its method byte, and passes it to method.
func invoke[Q any, P wire.Pointer[Q], R Reply](
	ctx context.Context, method func(context.Context, P) (R, error), data []byte,
) (wire.Message, error) {
	request := P(new(Q))
	if err := wire.Version(data[0]).Decode(data[1:], request); err != nil {
		return nil, err
	}
	return method(ctx, request)
}

// call encodes request again if a reconnect reached a program that lacks the version of the first encoding.
func call[R any, P wire.Pointer[R]](
	ctx context.Context, c client, lane Lane, method byte, request wire.Message,
) (*R, error) {
	for {
		version := c.GetProtocolVersion()
		reply, err := callInVersion[R, P](ctx, c, lane, method, wire.Version(version), request)
		if !errors.Is(err, errUnsupportedVersion) || c.GetProtocolVersion() == version {
			return reply, err
		}
	}
}

func callInVersion[R any, P wire.Pointer[R]](
	ctx context.Context, c client, lane Lane, method byte, version wire.Version, request wire.Message,
) (*R, error) {
	encoded, recyclable := version.EncodeRecyclable([]byte{method, byte(version)}, request, MinRecycledSize)
	data, err := c.RoundTrip(ctx, lane, encoded)
	if recyclable != nil {
		recycle.PutBuffer(recyclable)
	}
	switch {
	case err != nil:
		return nil, err
	case len(data) == 0 || int(data[0]) > len(remoteErrors):
		return nil, fmt.Errorf("%w: reply to method %d has no valid status", wire.ErrMalformed, method)
	case data[0] != 0:
		return nil, &remoteError{text: string(data[1:]), cause: remoteErrors[data[0]-1]}
	}
	reply := new(R)
	if err := version.Decode(data[1:], P(reply)); err != nil {
		return nil, fmt.Errorf("reply to method %d: %w", method, err)
	}
	if owner, ok := any(reply).(contentOwner); ok && len(data) >= MinRecycledSize {
		owner.getContentBuffers().buffers = []*[]byte{new(data)}
	}
	if !matchesRequest(request, reply) {
		return reply, fmt.Errorf("method %d: %w", method, errMismatchedReply)
	}
	return reply, nil
}
