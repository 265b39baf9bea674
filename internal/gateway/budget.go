package gateway

import (
	"sync/atomic"

	"plenum/internal/recycle"
)

// smallBufferBytes is the memory that any request may use for each body. The limits on connections and streams bound its sum.
const smallBufferBytes = 32 << 10

// memoryBudget never makes a request wait. Without memory, a body passes through a small buffer.
type memoryBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// priority is the number of quarters of a memoryBudget that may be in use after a reservation.
type priority int64

const (
	// priorityUnauthorized is for a body that no node has asked for.
	priorityUnauthorized priority = 1
	// priorityLow is for large or slow transfers, which must leave memory for tiles.
	priorityLow  priority = 2
	priorityHigh priority = 4
)

func (m *memoryBudget) hasRoom(size int64, p priority) bool {
	return m.usedBytes.Load()+size <= m.limitBytes/4*int64(p)
}

// tryGetBuffer returns a buffer without bytes if the budget has no room.
func (m *memoryBudget) tryGetBuffer(size int64, p priority) buffer {
	if !m.hasRoom(size, p) {
		return buffer{}
	}
	if m.usedBytes.Add(size) > m.limitBytes {
		m.usedBytes.Add(-size)
		return buffer{}
	}
	return buffer{recycle.GetBuffer(int(size)), m}
}

// buffer is recycled memory. The zero value has none.
type buffer struct {
	bytes *[]byte
	// budget is nil for a small buffer.
	budget *memoryBudget
}

// getSmallBuffer returns size bytes, or smallBufferBytes if that is less.
func getSmallBuffer(size int64) buffer {
	return buffer{bytes: recycle.GetBuffer(int(min(size, smallBufferBytes)))}
}

// release may be repeated.
func (b *buffer) release() {
	if b.budget != nil {
		b.budget.usedBytes.Add(-int64(len(*b.bytes)))
	}
	if b.bytes != nil {
		recycle.PutBuffer(b.bytes)
	}
	*b = buffer{}
}

// A retry on a node that is only slow or overloaded costs retryCost. So such retries add at most 2% of the requests, and
// 20 a second. A node with room may take five times as many of the requests that another has refused.
const (
	retryCost    = 50
	redirectCost = 10
	// A request that leaves a silent node also discards what that has sent.
	falseSilenceCost = 2 * retryCost
	creditPerRequest = 1
	creditPerTick    = 10
	maxRetryCredit   = 100 * retryCost
	maxRetryDebt     = 5 * maxRetryCredit
)

// retryBudget keeps failovers from adding to an overload.
type retryBudget struct{ credit atomic.Int64 }

func (g *Gateway) addCredit(amount int64) {
	g.retryBudget.addCredit(amount)
	g.silenceBudget.addCredit(amount)
}

func (b *retryBudget) addCredit(amount int64) {
	// A full budget is only read, so that requests share its cache line.
	if b.credit.Load() < maxRetryCredit {
		b.credit.Add(amount)
	}
}

func (b *retryBudget) tryWithdraw(cost int64) bool {
	for credit := b.credit.Load(); credit >= cost; credit = b.credit.Load() {
		if b.credit.CompareAndSwap(credit, credit-cost) {
			return true
		}
	}
	return false
}

// addDebt charges for attempts that have already been made.
func (b *retryBudget) addDebt(amount int64) {
	if amount = min(amount, b.credit.Load()+maxRetryDebt); amount > 0 {
		b.credit.Add(-amount)
	}
}

func (b *retryBudget) isInDebt() bool { return b.credit.Load() < 0 }
