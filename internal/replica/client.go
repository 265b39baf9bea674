package replica

import "context"

// NewClient returns the Replica at the other end of transport.
func NewClient(transport Transport) Replica { return client{transport} }

type client struct{ Transport }

// selectLane returns LaneRepair for background requests, and otherwise lane.
func selectLane(lane Lane, background bool) Lane {
	if background {
		return LaneRepair
	}
	return lane
}

// GetStatus repeats a call that was encoded before the connection had its version. That reply
// has the member's checkpoints without the history and the forks that qualify them.
func (c client) GetStatus(ctx context.Context, request *StatusRequest) (*StatusReply, error) {
	for {
		version := c.GetProtocolVersion()
		reply, err := call[StatusReply](ctx, c, LaneQuery, methodGetStatus, request)
		if err != nil || c.GetProtocolVersion() <= version {
			return reply, err
		}
	}
}

func (c client) Query(ctx context.Context, request *QueryRequest) (*QueryReply, error) {
	return call[QueryReply](ctx, c, selectLane(LaneQuery, request.Background), methodQuery, request)
}

func (c client) Propose(ctx context.Context, request *QueryRequest) (*QueryReply, error) {
	lane := LaneWrite
	if len(request.Proposals) == 0 {
		lane = LaneRead
	}
	return call[QueryReply](ctx, c, lane, methodPropose, request)
}

func (c client) List(ctx context.Context, request *ListRequest) (*ListReply, error) {
	return call[ListReply](ctx, c, LaneBlob, methodList, request)
}

func (c client) Apply(ctx context.Context, request *ApplyRequest) (*ApplyReply, error) {
	return call[ApplyReply](ctx, c, selectLane(LaneWrite, request.Background), methodApply, request)
}

func (c client) EstimateReads(ctx context.Context, request *EstimateRequest) (*EstimateReply, error) {
	return call[EstimateReply](ctx, c, LaneQuery, methodEstimateReads, request)
}

func (c client) ReadBody(ctx context.Context, request *ReadBodyRequest) (*DataReply, error) {
	return call[DataReply](ctx, c, LaneRead, methodReadBody, request)
}

func (c client) ReadBlob(ctx context.Context, request *ReadBlobRequest) (*DataReply, error) {
	lane := LaneRead
	if request.IsScan {
		lane = LaneBlob
	}
	return call[DataReply](ctx, c, selectLane(lane, request.Background), methodReadBlob, request)
}

func (c client) WriteBlob(ctx context.Context, request *WriteBlobRequest) (*Header, error) {
	return call[Header](ctx, c, LaneBlob, methodWriteBlob, request)
}

func (c client) Summarize(ctx context.Context, request *SummarizeRequest) (*SummarizeReply, error) {
	return call[SummarizeReply](ctx, c, LaneRepair, methodSummarize, request)
}

func (c client) Scan(ctx context.Context, request *ScanRequest) (*ScanReply, error) {
	return call[ScanReply](ctx, c, LaneRepair, methodScan, request)
}

func (c client) Fetch(ctx context.Context, request *FetchRequest) (*FetchReply, error) {
	return call[FetchReply](ctx, c, selectLane(LaneRead, request.Background), methodFetch, request)
}

func (c client) ListDamage(ctx context.Context, request *ListDamageRequest) (*ListDamageReply, error) {
	return call[ListDamageReply](ctx, c, LaneRepair, methodListDamage, request)
}

func (c client) MergeGossip(ctx context.Context, request *Gossip) (*StatusReply, error) {
	return call[StatusReply](ctx, c, LaneRepair, methodMergeGossip, request)
}

func (c client) Vouch(ctx context.Context, request *VouchRequest) (*Header, error) {
	return call[Header](ctx, c, LaneRepair, methodVouch, request)
}

func (c client) Confirm(ctx context.Context, request *ConfirmRequest) (*ConfirmReply, error) {
	return call[ConfirmReply](ctx, c, LaneRepair, methodConfirm, request)
}

func (c client) Purge(ctx context.Context, request *PurgeRequest) (*Header, error) {
	return call[Header](ctx, c, LaneRepair, methodPurge, request)
}
