package replica

import (
	"context"
	"fmt"

	"plenum/internal/wire"
)

// A request is a method byte and a message. The values are part of the protocol.
const (
	methodGetStatus byte = iota
	methodQuery
	methodList
	methodApply
	methodReadBody
	methodReadBlob
	methodWriteBlob
	methodSummarize
	methodScan
	methodFetch
	methodListDamage
	methodConfirm
	methodPurge
	methodPropose
	methodMergeGossip
	methodVouch
	methodEstimateReads
)

// IsQuery reports whether an encoded request is a Query or an EstimateReads, which only look up keys.
func IsQuery(request []byte) bool {
	return len(request) > 0 && (request[0] == methodQuery || request[0] == methodEstimateReads)
}

// IsStatusRequest reports whether an encoded request, or its first buffer, is a GetStatus.
func IsStatusRequest(request []byte) bool { return len(request) > 0 && request[0] == methodGetStatus }

func dispatch(ctx context.Context, target Replica, request []byte) (wire.Message, error) {
	if len(request) == 0 {
		return nil, fmt.Errorf("%w: empty request", wire.ErrMalformed)
	}
	switch method, data := request[0], request[1:]; method {
	case methodGetStatus:
		return invoke(ctx, target.GetStatus, data)
	case methodQuery:
		return invoke(ctx, target.Query, data)
	case methodPropose:
		return invoke(ctx, target.Propose, data)
	case methodList:
		return invoke(ctx, target.List, data)
	case methodApply:
		return invoke(ctx, target.Apply, data)
	case methodEstimateReads:
		return invoke(ctx, target.EstimateReads, data)
	case methodReadBody:
		return invoke(ctx, target.ReadBody, data)
	case methodReadBlob:
		return invoke(ctx, target.ReadBlob, data)
	case methodWriteBlob:
		return invoke(ctx, target.WriteBlob, data)
	case methodSummarize:
		return invoke(ctx, target.Summarize, data)
	case methodScan:
		return invoke(ctx, target.Scan, data)
	case methodFetch:
		return invoke(ctx, target.Fetch, data)
	case methodListDamage:
		return invoke(ctx, target.ListDamage, data)
	case methodMergeGossip:
		return invoke(ctx, target.MergeGossip, data)
	case methodVouch:
		return invoke(ctx, target.Vouch, data)
	case methodConfirm:
		return invoke(ctx, target.Confirm, data)
	case methodPurge:
		return invoke(ctx, target.Purge, data)
	default:
		return nil, fmt.Errorf("%w: unknown method %d", wire.ErrMalformed, method)
	}
}
