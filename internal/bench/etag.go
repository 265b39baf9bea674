package bench

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"runtime"
	"sync"

	"github.com/zeebo/xxh3"

	"plenum/internal/bench/client"
	"plenum/internal/bench/dataset"
	"plenum/internal/bench/report"
)

const (
	// The ETag of a body of at least minDeferredSize is verified after the measurement, since its MD5 costs four times as
	// much as receiving and comparing it. maxDeferredBytes bounds that work to about 50 core-seconds, and its memory.
	minDeferredSize  = 64 << 10
	maxDeferredBytes = 32 << 30
)

// etagCheck is an answer whose ETag has not been verified yet.
type etagCheck struct {
	request, etag string
	endpointIndex int
	body          dataset.Body
	partSize      int64
}

// deferredChecks collects the checks of a measurement. It is safe for concurrent use.
type deferredChecks struct {
	mutex     sync.Mutex
	checks    []etagCheck
	byteCount int64
}

// addCheck reports false if there is no room.
func (deferred *deferredChecks) addCheck(check etagCheck) bool {
	deferred.mutex.Lock()
	defer deferred.mutex.Unlock()
	if deferred.byteCount+check.body.Size > maxDeferredBytes {
		return false
	}
	deferred.checks, deferred.byteCount = append(deferred.checks, check), deferred.byteCount+check.body.Size
	return true
}

// verifyETag compares etag with that of body, now or after the measurement.
func (worker *worker) verifyETag(etag []byte, body dataset.Body, partSize int64) error {
	etag = bytes.Trim(etag, `"`)
	entry, fingerprint := worker.model.getETagEntry(body), xxh3.Hash(etag)^body.ID
	if worker.target.skipETags || entry.Load() == fingerprint {
		return nil
	}
	isDeferred := worker.deferred != nil && body.Size >= minDeferredSize &&
		worker.deferred.addCheck(etagCheck{worker.describeRequest(), string(etag), worker.endpointIndex, body, partSize})
	if !isDeferred {
		if expected := worker.computeETag(body, partSize); !bytes.Equal(etag, expected) {
			return worker.newWrongAnswer("ETag %s, expected %s", etag, expected)
		}
	}
	entry.Store(fingerprint)
	return nil
}

// verifyDeferredETags records each mismatch as a wrong answer that belongs to no second.
func (run *run) verifyDeferredETags() {
	workers, checks := run.newWorkers(0, runtime.GOMAXPROCS(0)), run.deferred.checks
	_ = workers.distributeTasks(len(checks), func(worker *worker, index int) error { // No task returns an error.
		check := checks[index]
		if expected := worker.computeETag(check.body, check.partSize); check.etag != string(expected) {
			run.model.getETagEntry(check.body).Store(0)
			run.recorders[check.endpointIndex].RecordOutcome(report.Outcome{
				Operation: "deferred check", Scheduled: -1, ErrorKind: report.KindWrongAnswer,
				Err: fmt.Errorf("%s: ETag %s, expected %s", check.request, check.etag, expected),
			})
		}
		return nil
	})
}

// computeETag returns the MD5 of body or, if partSize is not 0, the MD5 of its parts' MD5s. It uses worker.scratch.
func (worker *worker) computeETag(body dataset.Body, partSize int64) []byte {
	digests := worker.scratch[:0]
	if partSize == 0 {
		digests = client.AppendDigest(digests, worker.md5, worker.getSection(body, 0, body.Size))
		worker.scratch = hex.AppendEncode(digests, digests)
		return worker.scratch[len(digests):]
	}
	for offset := int64(0); offset < body.Size; offset += partSize {
		digests = client.AppendDigest(digests, worker.md5, worker.getSection(body, offset, partSize))
	}
	return fmt.Appendf(nil, "%x-%d", md5.Sum(digests), len(digests)/md5.Size)
}
