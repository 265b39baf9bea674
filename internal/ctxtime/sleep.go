// Package ctxtime has the waits that end with a context.
package ctxtime

import (
	"context"
	"time"
)

// Sleep waits for duration, and returns the error of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}
