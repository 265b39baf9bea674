package keyindex

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// If the context of DB.Compact ends while its compaction waits for a running one, Pebble 2.1.7 removes the request but
// keeps the compaction that it has picked, and panics when it schedules that (journal/bug-canceled-compaction-panics.md).

const (
	canceledCompactionMessage = "did not find manual compaction with id"
	// grantInterval equals the polling interval of Pebble's default scheduler.
	grantInterval = 100 * time.Millisecond
)

// compactionScheduler is Pebble's default scheduler, except that it discards a canceled compaction, and can be paused.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	unregistered chan struct{}
	// isPaused denies all grants. runGrants starts the waiting compactions once it is cleared.
	isPaused atomic.Bool
}

func newCompactionScheduler() *compactionScheduler {
	// Pebble exports no other constructor. runGrants replaces the goroutine that this one omits.
	return &compactionScheduler{
		ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), unregistered: make(chan struct{}),
	}
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if s.isPaused.Load() {
		return false, nil
	}
	return s.ConcurrencyLimitScheduler.TrySchedule()
}

// UpdateGetAllowedWithoutPermission would grant compactions.
func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() {
	if !s.isPaused.Load() {
		s.ConcurrencyLimitScheduler.UpdateGetAllowedWithoutPermission()
	}
}

func (s *compactionScheduler) Register(goroutineCount int, db pebble.DBForCompaction) {
	s.ConcurrencyLimitScheduler.Register(goroutineCount, scheduledDB{db})
	go s.runGrants()
}

func (s *compactionScheduler) Unregister() {
	close(s.unregistered)
	s.ConcurrencyLimitScheduler.Unregister()
}

// runGrants starts waiting compactions after the concurrency limit has risen, which releasing a grant does.
func (s *compactionScheduler) runGrants() {
	ticker := time.NewTicker(grantInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.unregistered:
			return
		case <-ticker.C:
			if isGranted, grant := s.TrySchedule(); isGranted {
				grant.Done()
			}
		}
	}
}

type scheduledDB struct{ pebble.DBForCompaction }

// Schedule returns false for a canceled compaction. At that panic Pebble has only removed the compaction
// from its cache, and deferred calls release its locks. The next grant picks another one.
func (d scheduledDB) Schedule(grant pebble.CompactionGrantHandle) bool {
	defer func() {
		cause := recover()
		if err, isError := cause.(error); cause != nil && (!isError || !strings.HasPrefix(err.Error(), canceledCompactionMessage)) {
			panic(cause)
		}
	}()
	return d.DBForCompaction.Schedule(grant)
}
