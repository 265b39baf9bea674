package quorum

import (
	"context"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
)

const leaseRenewalInterval = replica.ReadLeaseDuration / 4

// leaseContent asks the peers to keep the content of value until release, whatever replaces it. It returns
// nil if no peer has granted a lease, and one of the holders no longer has the version.
func (c *Coordinator) leaseContent(value *Value) (release func()) {
	write := value.KeyVersion()
	p := c.requestLeases(write)
	defer p.release()
	isGranted := false
	for !isGranted && p.isOpen() && p.receive(nil) {
		for member := range p.Voters.All() {
			isGranted = isGranted || p.replies[member].Estimates[0].HasBody
		}
	}
	if !isGranted && p.Voters&value.holders != 0 {
		return nil
	}
	ctx, release := context.WithCancel(c.lifetime)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(leaseRenewalInterval):
				c.requestLeases(write).release()
			}
		}
	}()
	return release
}

func (c *Coordinator) requestLeases(write record.KeyVersion) *poll[*replica.EstimateReply] {
	request := &replica.EstimateRequest{Reads: []replica.ReadBodyRequest{{KeyVersion: write}}}
	p := newPoll(c.lifetime, c, c.getPeers(), queryTimeout, func(ctx context.Context, target replica.Replica) (*replica.EstimateReply, error) {
		return target.EstimateReads(ctx, request)
	})
	p.askAll()
	return p
}
