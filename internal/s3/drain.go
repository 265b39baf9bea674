package s3

import (
	"context"
	"time"
)

// maxDrainPeriodCount bounds a drain, so that a slow client cannot prevent a restart.
const maxDrainPeriodCount = 30

// ShutdownAfterTransfers is Shutdown with a timeout that starts again if an upload or a download has advanced within it.
func (s *Server) ShutdownAfterTransfers(timeout time.Duration) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s.transport.TakeProgress()
	go func() {
		defer cancel()
		waitWhileProgressing(ctx, timeout, s.transport.TakeProgress)
	}()
	return s.Shutdown(ctx)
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
