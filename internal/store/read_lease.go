package store

import (
	"sync"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// readLeases keeps the versions readable that slow downloads on other members need.
type readLeases struct {
	mutex     sync.Mutex
	byVersion map[record.KeyVersion]*readLease
}

// readLease is the pinned content of entry. It is removed replica.ReadLeaseDuration after its last renewal.
type readLease struct {
	entry   schema.Entry
	renewed time.Time
}

// lookUpReadable is LookUpVersion, and also finds a replaced version that has a lease.
func (s *Store) lookUpReadable(write record.KeyVersion, e *schema.Entry) error {
	err := s.index.LookUpVersion(write, e)
	if err == nil {
		return nil
	}
	l := &s.readQueues.leases
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lease := l.byVersion[write]
	if lease == nil {
		return err
	}
	*e = lease.entry
	return nil
}

// renewReadLease starts or extends the lease of e.
func (s *Store) renewReadLease(e *schema.Entry) {
	l, write := &s.readQueues.leases, e.KeyVersion()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if lease := l.byVersion[write]; lease != nil {
		lease.renewed = time.Now()
		return
	}
	if l.byVersion == nil {
		l.byVersion = map[record.KeyVersion]*readLease{}
	}
	lease := &readLease{entry: *e, renewed: time.Now()}
	l.byVersion[write] = lease
	unpinBody, unpinBlobs := s.PinBody((*replica.LocalEntry)(e)), s.PinBlobs(e.Blobs)
	var expire func()
	expire = func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if remaining := replica.ReadLeaseDuration - time.Since(lease.renewed); remaining > 0 {
			time.AfterFunc(remaining, expire)
			return
		}
		delete(l.byVersion, write)
		unpinBody()
		unpinBlobs()
	}
	time.AfterFunc(replica.ReadLeaseDuration, expire)
}
