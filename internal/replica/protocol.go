package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/wire"
)

// ProtocolVersion changes with the encoding or meaning of any message.
const ProtocolVersion = 1

// MaxMessageSize bounds an encoded request or reply.
const MaxMessageSize = 32 << 20

// Lane is a class of traffic with its own connection and bounded queue, so that
// no class waits behind another.
type Lane uint8

// The lanes, from the most to the least latency-sensitive.
const (
	LaneQuery  Lane = iota // Version queries and status.
	LaneRead               // Listings and bodies for client reads.
	LaneWrite              // Client writes and write-backs.
	LaneBlob               // Blob chunks.
	LaneRepair             // Anti-entropy and tombstone collection.
	LaneCount
)

// Transport carries requests to one member's Serve function.
type Transport interface {
	// GetProtocolVersion returns the version in which to encode the next request.
	GetProtocolVersion() int
	// RoundTrip sends the concatenation of request and returns the reply, which
	// the caller owns. It may keep reading request after it returns. Its errors
	// are ErrUnreachable, ErrOverloaded, ErrTooLarge and that of ctx.
	RoundTrip(ctx context.Context, lane Lane, request [][]byte) ([]byte, error)
}

// A reply is a status byte and then a message or an error text. Status 0 is
// success, and status i+1 is remoteErrors[i].
var remoteErrors = []error{
	errors.New("remote error"), ErrOverloaded, ErrNotVoting, ErrFenced, ErrGuardFailed,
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
	reply, err := dispatch(ctx, target, request)
	if err == nil {
		buffers := wire.EncodeBuffers([]byte{0}, reply)
		size := wire.GetSize(buffers)
		if size <= MaxMessageSize {
			return buffers
		}
		err = fmt.Errorf("%w: reply has %d bytes", ErrTooLarge, size)
	}
	index := max(0, slices.IndexFunc(remoteErrors, func(cause error) bool { return errors.Is(err, cause) }))
	return [][]byte{append([]byte{byte(index + 1)}, err.Error()...)}
}

func invoke[Q any, P wire.Pointer[Q], R Reply](
	ctx context.Context, method func(context.Context, P) (R, error), data []byte,
) (wire.Message, error) {
	request := P(new(Q))
	if err := wire.Decode(data, request); err != nil {
		return nil, err
	}
	return method(ctx, request)
}

func call[R any, P wire.Pointer[R]](ctx context.Context, c client, lane Lane, method byte, request wire.Message) (*R, error) {
	data, err := c.RoundTrip(ctx, lane, wire.EncodeBuffers([]byte{method}, request))
	switch {
	case err != nil:
		return nil, err
	case len(data) == 0 || int(data[0]) > len(remoteErrors):
		return nil, fmt.Errorf("%w: reply to method %d has no valid status", wire.ErrMalformed, method)
	case data[0] != 0:
		return nil, &remoteError{text: string(data[1:]), cause: remoteErrors[data[0]-1]}
	}
	reply := new(R)
	if err := wire.Decode(data[1:], P(reply)); err != nil {
		return nil, fmt.Errorf("reply to method %d: %w", method, err)
	}
	return reply, nil
}
