//go:build !testhooks

package node

import "plenum/internal/store"

// startReplicaHook does nothing in a release build.
func startReplicaHook(*store.Store) (stop func(), err error) { return func() {}, nil }
