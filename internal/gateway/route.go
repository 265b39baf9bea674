package gateway

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	// A node with more than 3/2 of the mean number of pending requests, plus loadSlack, passes further ones on.
	loadSlack = 2
	// sharePrefix precedes the token of a share.
	sharePrefix = "/-/share/"
)

// hashTarget returns the same value for all reads of one object, so that the nodes' caches add up. Writes and listings
// include their query, which spreads the parts of an upload and the pages of a bucket over the nodes.
func hashTarget(target string, isWrite bool) uint64 {
	path, query, _ := strings.Cut(target, "?")
	if isWrite || strings.Contains(query, "prefix=") {
		return xxh3.HashString(target)
	}
	if remainder, isShare := strings.CutPrefix(path, sharePrefix); isShare {
		_, path, _ = strings.Cut(remainder, "/")
	}
	return xxh3.HashString(path)
}

// getScore is the weight of rendezvous hashing, by the finalizer of SplitMix64.
func (n *node) getScore(targetHash uint64) uint64 {
	score := targetHash ^ n.hashSeed
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	score = (score ^ score>>27) * 0x94d049bb133111eb
	return score ^ score>>31
}

// selectNode returns the best node for the next attempt, or nil if none has the protocol that the request needs.
func (x *exchange) selectNode() (best *node) {
	nodes := x.gateway.getNodes()
	var totalCount int64
	var totalShare float64
	for _, n := range nodes {
		if n.getState() == stateCurrent && !n.isRefusing() {
			totalCount, totalShare = totalCount+n.pendingCount.Load(), totalShare+n.speed.getShare()
		}
	}
	maxPendingCount := int64(1.5*float64(totalCount)/max(1, totalShare)) + loadSlack
	// A further attempt avoids each node whose share is reduced.
	var draw uint32
	if x.attemptCount == 0 {
		draw = rand.Uint32()
	}
	var bestScore uint64
	for _, n := range nodes {
		if x.needsProtocol() && !n.hasProtocol.Load() {
			continue
		}
		preferences := [...]bool{
			n.isResponsive(),
			n.getState() == stateCurrent,
			!slices.Contains(x.triedNodes, n),
			!n.isRefusing(),
			// After one silent node, a late probe of another is reason enough to avoid it.
			x.silentNodeCount == 0 || n.getSilentTicks() <= 1,
			x.refusalRetryCount == 0 || n.hasRoom(),
			draw >= n.speed.avoidedShare.Load(),
			n.pendingCount.Load() <= maxPendingCount,
		}
		score := n.getScore(x.targetHash) >> len(preferences)
		for index, isPreferred := range preferences {
			if isPreferred {
				score |= 1 << (63 - index)
			}
		}
		if score >= bestScore {
			best, bestScore = n, score
		}
	}
	return best
}

// needsProtocol is true for a write and for the resume of a download.
func (x *exchange) needsProtocol() bool { return x.isWrite || x.download.hasStarted }

// hasAlternative reports whether another responsive node could take the request. With mustBeCurrent, it must also be
// current and untried.
func (x *exchange) hasAlternative(mustBeCurrent bool) bool {
	return len(x.triedNodes) < x.getMaxAttemptCount() &&
		slices.ContainsFunc(x.gateway.getNodes(), func(n *node) bool { return x.isAlternative(n, mustBeCurrent) })
}

func (x *exchange) isAlternative(n *node, mustBeCurrent bool) bool {
	return n != x.node && n.isResponsive() && (!x.needsProtocol() || n.hasProtocol.Load()) &&
		(!mustBeCurrent || n.getState() == stateCurrent && !slices.Contains(x.triedNodes, n))
}

// hasAlternativeWithRoom reports whether the next attempt would go to a node with room.
func (x *exchange) hasAlternativeWithRoom() bool {
	return slices.ContainsFunc(x.gateway.getNodes(), func(n *node) bool { return x.isAlternative(n, true) && n.hasRoom() })
}

// hasAnsweringAlternative reports whether another node has answered during the silence of this one. Otherwise the cause
// may be this host or its link.
func (x *exchange) hasAnsweringAlternative() bool {
	startTick := x.gateway.tick.Load() - x.node.getSilentTicks()
	return slices.ContainsFunc(x.gateway.getNodes(), func(n *node) bool { return x.isAlternative(n, false) && n.responseTick.Load() > startTick })
}

// getMaxAttemptCount allows each node one attempt, and two more for idle connections that their node has closed.
func (x *exchange) getMaxAttemptCount() int { return len(x.gateway.getNodes()) + 2 }
