package content

import (
	"context"
	"time"

	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/replica"
)

const leaseRenewalInterval = replica.ReadLeaseDuration / 4

// leaseContent asks the peers to keep the content of value until release, whatever replaces it. It returns
// nil if no peer has granted a lease, and one of the holders no longer has the version.
func (r *Reader) leaseContent(value *Handle) (release func()) {
	write := value.KeyVersion()
	p := r.requestLeases(write)
	defer p.Release()
	isGranted := false
	for !isGranted && p.IsOpen() && p.Receive(nil) {
		for member := range p.Voters.All() {
			isGranted = isGranted || p.Responses[member].Estimates[0].HasBody
		}
	}
	if !isGranted && p.Voters&value.Holders != 0 {
		return nil
	}
	ctx, release := context.WithCancel(r.client.Lifetime)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(leaseRenewalInterval):
				r.requestLeases(write).Release()
			}
		}
	}()
	return release
}

func (r *Reader) requestLeases(write record.KeyVersion) *members.Poll[*replica.EstimateReply] {
	request := &replica.EstimateRequest{Reads: []replica.ReadBodyRequest{{KeyVersion: write}}}
	p := members.NewPoll(r.client.Lifetime, r.client, r.client.GetPeers(), members.QueryTimeout, func(ctx context.Context, target replica.Replica) (*replica.EstimateReply, error) {
		return target.EstimateReads(ctx, request)
	})
	p.AskAll()
	return p
}
