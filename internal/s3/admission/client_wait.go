package admission

import (
	"time"

	"plenum/internal/s3/transport"
)

// CheckClient returns the result of isDisconnected, which is transport.Request.IsDisconnected. Once the client has
// taken arrivalTimeout, r leaves its window and its class until that returns. If no other class has room for its memory
// by windowDuration, the wait ends, so that the requests which queue behind it are not refused.
func (r *Reservation) CheckClient(isDisconnected func(transport.WaitPolicy) bool) bool {
	b, class, size := r.budget, r.class, r.size
	var workBytes int64
	var hasMoved bool
	result := isDisconnected(func(waited time.Duration) bool {
		if waited < arrivalTimeout || hasMoved {
			return true
		}
		b.updateWork(r.work, func() {
			workBytes += r.work.bytes
			r.work.resize(0)
		})
		hasMoved = r.moveToClientWait()
		return hasMoved || waited < windowDuration
	})
	// A refused write only has to return.
	if !result && (hasMoved || workBytes > 0) {
		b.mutex.Lock()
		defer b.unlock()
		b.assign(r, class, size)
		if workBytes > 0 {
			r.work.resize(workBytes)
		}
	}
	return result
}

func (r *Reservation) moveToClientWait() (hasMoved bool) {
	b := r.budget
	b.mutex.Lock()
	defer b.unlock()
	switch {
	case r.requestedBytes <= transport.SmallChunkBytes:
		b.assign(r, classSmallBuffer, r.requestedBytes)
	case b.canAdmit(classPacedUpload, r.size):
		b.assign(r, classPacedUpload, r.size)
	default:
		return false
	}
	return true
}
