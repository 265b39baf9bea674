package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"plenum/internal/admin"
)

const (
	pollInterval = 100 * time.Millisecond
	// waitTimeout is three times what the longest catch-up may take.
	waitTimeout = time.Hour
)

func (t target) getStatus(ctx context.Context) (*admin.Status, error) {
	return admin.NewClient(t.settings.Admin.Listen, t.settings.Cluster.AdminToken).GetStatus(ctx)
}

// waitUntil polls check until it returns nil. At timeout it returns the last error.
func waitUntil(timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		if err := check(); err == nil {
			return nil
		} else if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %v: %w", timeout, err)
		}
	}
}

type convergeResult struct {
	Seconds        float64 `json:"seconds"`
	MemberCount    int     `json:"member_count"`
	ObjectCount    uint64  `json:"object_count"`
	TombstoneCount uint64  `json:"tombstone_count"`
	Digest         string  `json:"digest"`
}

// waitUntilConverged needs a pause in the writes, because it compares whole digests.
func waitUntilConverged(ctx context.Context, t target) (any, error) {
	var result convergeResult
	started := time.Now()
	err := waitUntil(waitTimeout, func() error {
		status, err := t.getStatus(ctx)
		if err != nil {
			return err
		}
		first := status.Nodes[0]
		index := slices.IndexFunc(status.Nodes, func(node admin.NodeStatus) bool {
			return node.State != admin.StateVoting || node.Digest != first.Digest
		})
		if index >= 0 {
			node := status.Nodes[index]
			return fmt.Errorf("%s is %s with digest %q, and %s has digest %q", node.Name, node.State, node.Digest, first.Name, first.Digest)
		}
		result = convergeResult{time.Since(started).Seconds(), len(status.Nodes), first.ObjectCount, first.TombstoneCount, first.Digest}
		return nil
	})
	return result, err
}
