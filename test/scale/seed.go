package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/node"
	"plenum/internal/replica"
	"plenum/internal/store"
)

const (
	seedBatchSize   = 2000
	seedWorkerCount = 8
	// maxGarbageBytes is the dead log space at which seeding waits for compaction.
	maxGarbageBytes = 3 << 30
	// seedLogInterval is the number of writes between two progress lines.
	seedLogInterval = 10_000_000
)

type seedOptions struct {
	isBaseOnly    bool
	firstPosition uint64
}

type seedResult struct {
	WriteCount  uint64  `json:"write_count"`
	Seconds     float64 `json:"seconds"`
	ObjectCount uint64  `json:"object_count"`
	Digest      string  `json:"digest"`
}

// seedStore opens the store with the node's own witness, so a voting node stays voting.
func (o *seedOptions) seedStore(ctx context.Context, t target) (_ any, err error) {
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	local, err := node.OpenStore(t.settings, logger)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, local.Close()) }()

	length, started := t.history.getLength(), time.Now()
	if o.isBaseOnly {
		length = t.history.getBaseLength()
	}
	origin := replica.Origin{Member: t.settings.GetMemberIndex(), Epoch: local.GetOperationEpoch()}
	var nextPosition atomic.Uint64
	nextPosition.Store(o.firstPosition)
	group, workContext := errgroup.WithContext(ctx)
	for range seedWorkerCount {
		group.Go(func() error {
			for {
				start := nextPosition.Add(seedBatchSize) - seedBatchSize
				if start >= length {
					return nil
				}
				if start > 0 && start%seedLogInterval == 0 {
					logger.Info("seeding", "position", start, "length", length, "index_bytes", local.GetMetrics().IndexBytes)
				}
				if err := waitUntil(waitTimeout, func() error { return checkGarbage(local) }); err != nil {
					return err
				}
				items := make([]replica.Item, min(seedBatchSize, length-start))
				for index := range items {
					items[index] = t.history.getItem(start + uint64(index))
				}
				if _, err := local.Apply(workContext, &replica.ApplyRequest{Origin: origin, Background: true, Items: items}); err != nil {
					return fmt.Errorf("apply the writes from position %d: %w", start, err)
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	status, err := local.GetStatus(ctx, &replica.StatusRequest{})
	if err != nil {
		return nil, err
	}
	return seedResult{WriteCount: length - min(length, o.firstPosition), Seconds: time.Since(started).Seconds(), ObjectCount: status.ObjectCount, Digest: status.Digest.String()}, nil
}

func checkGarbage(local *store.Store) error {
	if metrics := local.GetMetrics(); metrics.SegmentBytes-metrics.LiveSegmentBytes > maxGarbageBytes {
		return fmt.Errorf("segments have %d bytes, of which %d are live", metrics.SegmentBytes, metrics.LiveSegmentBytes)
	}
	return nil
}
