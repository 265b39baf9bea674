//go:build !testhooks

package node

import "plenum/internal/replica"

// startReplicaHook does nothing in a release build.
func startReplicaHook(replica.Replica) (stop func(), err error) { return func() {}, nil }
