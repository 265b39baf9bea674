package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/config"
	"plenum/internal/node"
	"plenum/internal/replica"
)

const (
	seedBatchSize   = 2000
	seedWorkerCount = 8
	// seedLogInterval is the number of writes between two progress lines.
	seedLogInterval = 10_000_000
	// proposalBoundLeadTime exceeds the time by which a node's mark is ahead of its clock. The recent
	// writes start that long after the nodes stop, so that they are above every mark, as real missed writes are.
	proposalBoundLeadTime = 15 * time.Second
	// seedTimeName is the file in which a server keeps history.recentStart.
	seedTimeName = "seed-time"
)

// seedStore applies the kept objects and the first length writes of h to a stopped node. It opens the
// store with the node's own witness, so a voting node stays voting.
func seedStore(ctx context.Context, settings *config.Config, h history, length uint64, logger *slog.Logger) (err error) {
	local, err := node.OpenStore(settings, logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Close()) }()

	origin := replica.Origin{Member: settings.GetMemberIndex(), Epoch: local.GetOperationEpoch()}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(seedWorkerCount)
	applyItems := func(items []replica.Item) error {
		reply, err := local.Apply(ctx, &replica.ApplyRequest{Origin: origin, Background: true, Items: items})
		if err == nil && slices.ContainsFunc(reply.Results, func(r replica.ApplyResult) bool { return r.Outcome == replica.NoSpace }) {
			return fmt.Errorf("the disk of %s is full", settings.Storage.DataDirectory)
		}
		return err
	}
	group.Go(func() error { return applyItems(h.getKeptItems()) })
	for start := uint64(0); start < length && ctx.Err() == nil; start += seedBatchSize {
		if start%seedLogInterval == 0 {
			metrics := local.GetMetrics()
			logger.Info("seeding", "position", start, "length", length, "index_bytes", metrics.IndexBytes, "log_bytes", metrics.SegmentBytes)
		}
		group.Go(func() error {
			items := make([]replica.Item, min(seedBatchSize, length-start))
			for index := range items {
				items[index] = h.getItem(start + uint64(index))
			}
			return applyItems(items)
		})
	}
	return group.Wait()
}

// seedCluster stops a new cluster and fills its stores. If isVictimLagging, the victim gets only the base writes.
func (m *machine) seedCluster(ctx context.Context, isVictimLagging bool) {
	if m.server != nil && m.isSeeded() {
		m.exitOnError(fmt.Errorf("%s is seeded already; seed and catch-up need a new cluster", m.settings.Name))
	}
	if m.isCoordinator() {
		for _, bucket := range []string{tileBucket, rigBucket, expiryBucket, controlBucket} {
			m.createBucket(ctx, bucket)
		}
	}
	m.waitUntilSettled(ctx)
	m.history.recentStart = exchangeValues(ctx, m, time.Now().Add(proposalBoundLeadTime-m.history.getOutageDuration()))[0]
	if m.stopCluster(ctx); m.server == nil {
		return
	}
	m.exitOnError(os.WriteFile(m.getNodePath(seedTimeName), []byte(m.history.recentStart.Format(time.RFC3339Nano)), 0o600))
	length, started := m.history.getLength(), time.Now()
	if isVictimLagging && m.isVictim() {
		length = m.history.getBaseLength()
	}
	m.exitOnError(seedStore(ctx, m.settings, m.history, length, m.logger))
	m.logger.Info("seeded", "write_count", length, "seconds", int(time.Since(started).Seconds()))
}

func (m *machine) isSeeded() bool {
	_, err := os.Stat(m.getNodePath(seedTimeName))
	return err == nil
}

// loadSeedTime restores history.recentStart, which an earlier run may have chosen.
func (m *machine) loadSeedTime() {
	text, err := os.ReadFile(m.getNodePath(seedTimeName))
	m.exitOnError(err)
	m.exitOnError(m.history.recentStart.UnmarshalText(text))
}

func (m *machine) runSeed(ctx context.Context) {
	m.seedCluster(ctx, false)
	m.startOwnNode(ctx)
}
