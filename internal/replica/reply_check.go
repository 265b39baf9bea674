package replica

import (
	"fmt"
	"slices"

	"plenum/internal/wire"
)

// errMismatchedReply marks a reply that decodes but does not answer its request.
var errMismatchedReply = fmt.Errorf("%w: the reply does not match its request", wire.ErrMalformed)

// matchesRequest reports whether callers can index reply by the elements of request. A
// faulty member then costs its own vote, and does not crash the members that ask it.
func matchesRequest(request wire.Message, reply any) bool {
	switch request := request.(type) {
	case *QueryRequest:
		reply := reply.(*QueryReply)
		return len(reply.Outcomes) == len(request.Proposals) && !slices.ContainsFunc(reply.Differences, func(d Difference) bool {
			return d.Index < 0 || d.Index >= len(request.Keys)
		})
	case *ApplyRequest:
		return len(reply.(*ApplyReply).Results) == len(request.Items)
	case *ListRequest:
		reply := reply.(*ListReply)
		if reply.Omitted {
			return request.Known != nil && reply.Digest == *request.Known
		}
		return !reply.Truncated || len(reply.Entries) > 0
	case *EstimateRequest:
		return len(reply.(*EstimateReply).Estimates) == len(request.Reads)
	case *ReadBodyRequest:
		return int64(len(reply.(*DataReply).Data)) == request.Length
	case *ReadBlobRequest:
		return int64(len(reply.(*DataReply).Data)) == request.Length
	case *FetchRequest:
		itemCount := len(reply.(*FetchReply).Items)
		return request.Range != nil || itemCount <= len(request.Keys) && itemCount >= min(1, len(request.Keys))
	case *ConfirmRequest:
		return !slices.ContainsFunc(reply.(*ConfirmReply).Refused, func(index int) bool {
			return index < 0 || index >= len(request.Tombstones)
		})
	default:
		return true
	}
}
