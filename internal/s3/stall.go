package s3

import (
	"net"
	"sync"
	"time"
)

// stallCheckInterval is well below the shortest wait of a class that transfers bodies.
const stallCheckInterval = 50 * time.Millisecond

// stallMonitor aborts a transfer that waits for its client while other requests
// wait for its budget. Without it, a few hundred hung viewers would hold all the
// memory for tiles until Limits.TransferTimeout.
type stallMonitor struct {
	mutex sync.Mutex
	timer *time.Timer
	// budget is nil unless the transfer is waiting for connection.
	budget     *budget
	connection net.Conn
	deadline   time.Time
}

// start begins a wait for the client of c, of which waited has already passed.
func (m *stallMonitor) start(c *call, waited time.Duration) {
	if c.reservedBytes == 0 {
		return
	}
	// Classes that queue for seconds tolerate longer stalls.
	delay := max(c.server.options.StallTimeout, classes[c.reservedClass].timeout/2) - waited
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.budget, m.connection, m.deadline = &c.server.budgets[c.reservedClass], c.connection, time.Now().Add(delay)
	if m.timer == nil {
		m.timer = time.AfterFunc(delay, m.checkDemand)
	} else {
		m.timer.Reset(delay)
	}
}

// stop ends the wait, if any. Once it returns, m does not use the connection.
func (m *stallMonitor) stop() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.budget != nil {
		m.timer.Stop()
		m.budget, m.connection = nil, nil
	}
}

func (m *stallMonitor) checkDemand() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.budget == nil || now.Before(m.deadline) {
		return // The timer fired for an earlier wait.
	}
	if m.budget.waiterCount.Load() > 0 {
		_ = m.connection.SetDeadline(now) // On a closed connection the transfer fails anyway.
	}
	m.timer.Reset(stallCheckInterval)
}
