package node

import (
	"fmt"
	"math"
	"syscall"

	"plenum/internal/peer"
	"plenum/internal/s3"
)

const (
	// processDescriptorCount covers the standard streams, the runtime, listeners, locks and certificate files.
	processDescriptorCount = 48
	// minSharedDescriptorCount is the least that descriptorBudget can divide.
	minSharedDescriptorCount = 512
)

// descriptorBudget divides RLIMIT_NOFILE, so that the clients of no port can leave the store or the peers without
// file descriptors.
type descriptorBudget struct {
	s3Connections, adminConnections, peerHandshakes int
	// storeFiles are kept open for reading. storeReserve is handed to no one, and so stays free for the files that
	// the store opens for a write, a compaction or a blob.
	storeFiles, storeReserve int
}

// getDescriptorBudget uses the soft limit, which the Go runtime has raised to about the hard limit.
func getDescriptorBudget(memberCount int) (descriptorBudget, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return descriptorBudget{}, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return divideDescriptors(int(min(limit.Cur, math.MaxInt32)), memberCount)
}

func divideDescriptors(limit, memberCount int) (descriptorBudget, error) {
	fixedCount := processDescriptorCount + (memberCount-1)*peer.DescriptorsPerPeer
	sharedCount := limit - fixedCount
	if sharedCount < minSharedDescriptorCount {
		return descriptorBudget{}, fmt.Errorf("the limit on open files (RLIMIT_NOFILE) is %d, but a node of a "+
			"%d-node cluster needs at least %d: raise it to 65536 with ulimit -n, or with LimitNOFILE= under systemd",
			limit, memberCount, fixedCount+minSharedDescriptorCount)
	}
	b := descriptorBudget{
		adminConnections: min(sharedCount/16, 256), peerHandshakes: min(sharedCount/16, 256),
		storeFiles: min(sharedCount/4, 16_384), storeReserve: min(sharedCount/8, 4096),
	}
	remainingCount := sharedCount - b.adminConnections - b.peerHandshakes - b.storeFiles - b.storeReserve
	b.s3Connections = min(remainingCount-s3.ConnectionMargin, 16_384)
	return b, nil
}
