package admission

// The ratio of the offered reads to the writes decides which of them yield. journal/overload.md has the reasons.
const (
	// A write has the weight 1, plus 1 for each writeWeightBytes of its body.
	writeWeightBytes = 2 << 20
	// Below minReadsPerWrite the writes are the overload, and yield while the mean read takes over windowDuration/slowReadDivisor.
	minReadsPerWrite, slowReadDivisor = 4, 4
	// Above maxReadsPerWrite the reads are the overload, and the writes never yield. In between, queued reads get
	// sharedReadsPerWrite turns for each write.
	maxReadsPerWrite, sharedReadsPerWrite = 12, 8
	// writeWindowDivisor reduces the window of writes that yield.
	writeWindowDivisor = 8
)

// countArrivedWrite returns the weight of the write. A blob counts as the largest tile, because the scheduler paces it.
func (b *Budget) countArrivedWrite(bodyBytes int64) (weight float64) {
	weight = 1 + float64(min(bodyBytes, minWindowBytes))/writeWeightBytes
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.arrivedWrites.add(weight)
	return weight
}

// countRecentReads returns the reads of about the last windowDuration. It and the following methods require the mutex.
func (b *Budget) countRecentReads() (offeredCount, finishedCount float64) {
	finishedCount = b.reads.completedBytes.add(0) / requestWorkBytes
	// Under an overload the queue has the arrivals of maxQueueDelay, however uneven they were.
	queuedCount := float64(b.queues[classNewRead].Len()) * float64(windowDuration) / float64(maxQueueDelay)
	return max(finishedCount, queuedCount), finishedCount
}

func (b *Budget) hasManyWrites() bool {
	offeredCount, _ := b.countRecentReads()
	return offeredCount < minReadsPerWrite*b.arrivedWrites.add(0)
}

func (b *Budget) isWriteWindowOpen() bool {
	offeredCount, finishedCount := b.countRecentReads()
	switch {
	case b.hasManyWrites() && !b.reads.isWithin(slowReadDivisor, 0):
		return b.writes.isWithin(writeWindowDivisor, minWindowBytes)
	case b.queues[classNewRead].Len() == 0, offeredCount >= maxReadsPerWrite*b.arrivedWrites.add(0),
		finishedCount >= sharedReadsPerWrite*b.admittedWrites.add(0):
		return b.writes.isWithin(1, minWindowBytes)
	case !b.isBelowReadLimit():
		return b.writes.activeBytes == 0 // The reads wait for the CPUs, and it is their turn.
	default:
		return b.writes.isWithin(writeWindowDivisor, minWindowBytes)
	}
}
