package testcluster

import (
	"context"
	"errors"
	"slices"

	"plenum/internal/replica"
)

// peerReplica is the member with index callee as the process caller sees it.
type peerReplica struct {
	caller *process
	callee int
}

// callPeer sends request over the network. Between two nodes the request and
// its reply pass through the wire encoding.
func callPeer[Q any, R replica.Reply](
	ctx context.Context, p peerReplica, name string, method func(replica.Replica, context.Context, Q) (R, error), request Q,
) (R, error) {
	node := p.caller.node
	message := Message{From: node.Member, To: p.callee, Method: name, Request: request}
	reply, err := node.cluster.call(ctx, p.caller, message, func(target *process) (replica.Reply, error) {
		if p.callee == node.Member {
			return method(target.store, target.ctx, request)
		}
		if err := p.caller.connect(target); err != nil {
			return nil, err
		}
		if name != "GetStatus" && (p.caller.handshake.IsExcluded(p.callee) || target.handshake.IsExcluded(node.Member)) {
			return nil, replica.ErrUnreachable
		}
		return method(replica.NewClient(serveTransport{target.repairer.GetReplica(), p.caller.selectVersion(target)}), target.ctx, request)
	})
	if errors.Is(err, replica.ErrUnreachable) {
		p.caller.disconnect(p.callee)
	}
	typed, _ := reply.(R)
	return typed, err
}

// localReplica routes a node's writes to its own store through the
// network, so that rules and pauses affect them, and so that a crashed process
// gets no acknowledgment from a disk that it no longer has.
type localReplica struct {
	replica.Repairable
	self peerReplica
}

// Apply does not copy the bodies, so a test sees it if they are recycled during a commit.
func (l localReplica) Apply(ctx context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	reply, err := callPeer(ctx, l.self, "Apply", replica.Replica.Apply, request)
	if l.self.caller.ctx.Err() != nil {
		// The store of a crashed process may still be reading the bodies.
		for index := range request.Items {
			request.Items[index].Buffer.Retain()
		}
	}
	return reply, err
}

func (l localReplica) Confirm(ctx context.Context, request *replica.ConfirmRequest) (*replica.ConfirmReply, error) {
	return l.self.Confirm(ctx, request)
}

func (l localReplica) Purge(ctx context.Context, request *replica.PurgeRequest) (*replica.Header, error) {
	return l.self.Purge(ctx, request)
}

func (p peerReplica) GetStatus(ctx context.Context, request *replica.StatusRequest) (*replica.StatusReply, error) {
	return callPeer(ctx, p, "GetStatus", replica.Replica.GetStatus, request)
}

func (p peerReplica) Query(ctx context.Context, request *replica.QueryRequest) (*replica.QueryReply, error) {
	return callPeer(ctx, p, "Query", replica.Replica.Query, request)
}

func (p peerReplica) List(ctx context.Context, request *replica.ListRequest) (*replica.ListReply, error) {
	return callPeer(ctx, p, "List", replica.Replica.List, request)
}

// Apply copies the bodies that the caller may recycle before a late or second delivery, as the peer transport does.
func (p peerReplica) Apply(ctx context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	copied := *request
	copied.Items = slices.Clone(request.Items)
	for index := range copied.Items {
		if item := &copied.Items[index]; item.Buffer != nil {
			item.Body, item.Buffer = slices.Clone(item.Body), nil
		}
	}
	return callPeer(ctx, p, "Apply", replica.Replica.Apply, &copied)
}

func (p peerReplica) EstimateReads(ctx context.Context, request *replica.EstimateRequest) (*replica.EstimateReply, error) {
	return callPeer(ctx, p, "EstimateReads", replica.Replica.EstimateReads, request)
}

func (p peerReplica) ReadBody(ctx context.Context, request *replica.ReadBodyRequest) (*replica.DataReply, error) {
	return callPeer(ctx, p, "ReadBody", replica.Replica.ReadBody, request)
}

func (p peerReplica) ReadBlob(ctx context.Context, request *replica.ReadBlobRequest) (*replica.DataReply, error) {
	return callPeer(ctx, p, "ReadBlob", replica.Replica.ReadBlob, request)
}

func (p peerReplica) WriteBlob(ctx context.Context, request *replica.WriteBlobRequest) (*replica.Header, error) {
	copied := *request
	copied.Data = slices.Clone(request.Data) // As in Apply.
	return callPeer(ctx, p, "WriteBlob", replica.Replica.WriteBlob, &copied)
}

func (p peerReplica) Summarize(ctx context.Context, request *replica.SummarizeRequest) (*replica.SummarizeReply, error) {
	return callPeer(ctx, p, "Summarize", replica.Replica.Summarize, request)
}

func (p peerReplica) Scan(ctx context.Context, request *replica.ScanRequest) (*replica.ScanReply, error) {
	return callPeer(ctx, p, "Scan", replica.Replica.Scan, request)
}

func (p peerReplica) Fetch(ctx context.Context, request *replica.FetchRequest) (*replica.FetchReply, error) {
	return callPeer(ctx, p, "Fetch", replica.Replica.Fetch, request)
}

func (p peerReplica) ListDamage(ctx context.Context, request *replica.ListDamageRequest) (*replica.ListDamageReply, error) {
	return callPeer(ctx, p, "ListDamage", replica.Replica.ListDamage, request)
}

func (p peerReplica) Confirm(ctx context.Context, request *replica.ConfirmRequest) (*replica.ConfirmReply, error) {
	return callPeer(ctx, p, "Confirm", replica.Replica.Confirm, request)
}

func (p peerReplica) Purge(ctx context.Context, request *replica.PurgeRequest) (*replica.Header, error) {
	return callPeer(ctx, p, "Purge", replica.Replica.Purge, request)
}

func (p peerReplica) Propose(ctx context.Context, request *replica.QueryRequest) (*replica.QueryReply, error) {
	return callPeer(ctx, p, "Propose", replica.Replica.Propose, request)
}

func (p peerReplica) MergeGossip(ctx context.Context, request *replica.Gossip) (*replica.StatusReply, error) {
	return callPeer(ctx, p, "MergeGossip", replica.Replica.MergeGossip, request)
}

func (p peerReplica) Vouch(ctx context.Context, request *replica.VouchRequest) (*replica.Header, error) {
	return callPeer(ctx, p, "Vouch", replica.Replica.Vouch, request)
}
