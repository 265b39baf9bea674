package peer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"plenum/internal/replica"
)

// session is one set of outbound lanes to a member.
type session struct {
	member *member
	// address is the IP address and port that a probe has reached.
	address string
	id      uint64
	lanes   [replica.LaneCount]*outboundLane

	ctx        context.Context
	fail       context.CancelCauseFunc
	goroutines sync.WaitGroup
}

// runSession dials all lanes at address and uses them until one fails or the peer is silent.
func (m *member) runSession(address string) {
	s := &session{member: m, address: address, id: rand.Uint64()}
	s.ctx, s.fail = context.WithCancelCause(m.network.ctx)
	defer s.goroutines.Wait()
	other := s.openLanes()
	if s.ctx.Err() != nil {
		m.markDown(context.Cause(s.ctx))
		return
	}
	m.markUp(s, other)
	s.goroutines.Go(func() { _ = runTicks(s.ctx, s.renewKeys) })
	s.fail(runTicks(s.ctx, s.exchangeHeartbeats))
	m.markDown(fmt.Errorf("connection lost: %w", context.Cause(s.ctx)))
	for _, lane := range s.lanes {
		lane.failCalls()
	}
}

// openLanes returns the member's hello, or fails the session.
func (s *session) openLanes() *hello {
	var dials sync.WaitGroup
	var hellos [replica.LaneCount]*hello
	for id := range replica.LaneCount {
		lane := &outboundLane{id: id, limit: laneLimits[id], calls: map[uint64]call{}}
		s.lanes[id] = lane
		dials.Go(func() {
			c, other, err := s.openConnection(lane)
			if err != nil {
				s.fail(err)
				return
			}
			lane.replaceConnection(c)
			hellos[id] = other
		})
	}
	dials.Wait()
	return hellos[0]
}

// openConnection returns a running connection for lane, whose failure fails the session.
func (s *session) openConnection(lane *outboundLane) (*outboundConnection, *hello, error) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	dialed, other, err := s.member.dial(ctx, s.address, lane.id, s.id)
	if err == nil {
		err = dialed.start(&s.member.counters[lane.id])
	}
	if err != nil {
		cancel(err)
		return nil, nil, err
	}
	dialed.sendsByReference = true
	c := &outboundConnection{connection: dialed, cancel: cancel}
	reportFailure := func(err error) {
		if !errors.Is(context.Cause(ctx), errReplaced) {
			s.fail(err)
		}
	}
	s.goroutines.Go(func() { reportFailure(c.writeQueue(ctx)) })
	s.goroutines.Go(func() { reportFailure(lane.readReplies(c)) })
	return c, other, nil
}

// exchangeHeartbeats is a tick that fails if the peer is silent. Any byte on any lane is a sign of life, so a
// saturated or lossy lane is not a failure.
func (s *session) exchangeHeartbeats() error {
	if err := s.member.checkContact(); err != nil {
		return err
	}
	silentTicks := laneSilenceTicks
	for _, lane := range s.lanes {
		for _, c := range lane.getConnections() {
			if err := errors.Join(c.checkSilence(), s.checkKeyUsage(c.connection)); err != nil {
				return err
			}
			silentTicks = min(silentTicks, c.silentTicks)
			c.sendHeartbeat()
			if lane.id == replica.LaneBlob {
				c.socket.limitSendBuffer(s.member.network.options.Scheduler.HasReads())
			}
		}
	}
	if silentTicks >= peerSilenceTicks {
		return fmt.Errorf("no bytes received for %v", peerSilenceTicks*heartbeatInterval)
	}
	return nil
}

// runTicks calls tick once per heartbeatInterval until it fails or ctx ends.
func runTicks(ctx context.Context, tick func() error) error {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
		}
		if err := tick(); err != nil {
			return err
		}
	}
}
