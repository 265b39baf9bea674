package transport

import (
	"context"
	"net"
	"time"
)

// maxDrainPeriodCount bounds a drain, so that a slow client cannot prevent a restart.
const maxDrainPeriodCount = 30

// WatchTransfers returns a context for Shutdown. It ends once no upload or download has advanced within timeout.
func (s *Server) WatchTransfers(timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.Background())
	s.takeProgress()
	go func() {
		defer cancel()
		waitWhileProgressing(ctx, timeout, s.takeProgress)
	}()
	return ctx, cancel
}

func waitWhileProgressing(ctx context.Context, period time.Duration, takeProgress func() bool) {
	for range maxDrainPeriodCount {
		select {
		case <-ctx.Done():
			return
		case <-time.After(period):
		}
		if !takeProgress() {
			return
		}
	}
}

// Drain closes the listeners, forbids new HTTP/2 streams, and waits until all connections have closed or ctx ends. Unlike
// Shutdown it closes no idle connection, on which a request may be in transit. The handler must set
// Response.DrainConnection from now on, and Shutdown must follow.
func (s *Server) Drain(ctx context.Context) {
	s.mutex.Lock()
	s.stopAccepting()
	s.mutex.Unlock()
	s.http2.beginDrain()
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		s.serving.Wait()
	}()
	<-ctx.Done()
}

// onceClosedListener lets both Drain and Shutdown close a listener.
type onceClosedListener struct {
	net.Listener
	close func() error
}

func (l onceClosedListener) Close() error { return l.close() }
