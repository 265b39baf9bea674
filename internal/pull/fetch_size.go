package pull

// The sizes of fetches and of the work of one stream follow the size of the bodies (journal/copy-rate.md).
const (
	// One fetch is one commit on the puller, so these limits also bound how
	// long a client write waits behind repair.
	fetchRecordLimit = 1024
	fetchByteLimit   = 1 << 20
	// A fast copy of a range fetches up to maxRangeFetchRecords, which share their seeks and their sync.
	maxRangeFetchRecords, rangeFetchesPerSecond = 4096, 50
	// Bodies with a mean size of largeBodyBytes go to body files, and add little to a commit.
	largeBodyBytes      = 64 << 10
	largeFetchByteLimit = 4 << 20
	minFetchRecordLimit = 32
	// A large fetch has the bytes that the scheduler allows in 1/fetchesPerSecond, which keeps a slow copy smooth.
	fetchesPerSecond = 200

	// A stream takes about chunkBytes of a bulk copy at a time, and groupBytes of listed keys.
	chunkBytes, minChunkSize, maxChunkSize = 64 << 20, 128, 4 * maxRangeFetchRecords
	groupBytes                             = 16 << 20
	// A chunk has several fetches of small records only if minChunkCount chunks remain to spread over the donors.
	minChunkCount = 64
	// maxStreamCount streams keep several disks and cores busy, even with few donors.
	maxStreamCount, streamBytesPerSecond = 24, 64 << 20
	// A stream of small records waits for a fetch, its lookups and two commits in turn.
	streamRecordsPerSecond = 50_000
	// A scan is one record, so its stream copies several of its parts at a time.
	maxBlobCopyCount = 12
)

// getFetchLimits follows the last reply. The donor looks up every requested record, also those
// beyond the byte limit.
func (s *Session) getFetchLimits(isRange bool) (recordLimit int, byteLimit int64) {
	meanBytes, rate, maxRecordCount := s.lastMeanBodyBytes.Load(), s.puller.getCatchUpRate(), int64(fetchRecordLimit)
	byteLimit = fetchByteLimit
	if meanBytes >= largeBodyBytes {
		byteLimit = min(max(rate.Bytes/fetchesPerSecond, byteLimit), largeFetchByteLimit)
	} else if isRange {
		maxRecordCount = min(max(rate.Records/rangeFetchesPerSecond, maxRecordCount), maxRangeFetchRecords)
	}
	return int(min(max(2*byteLimit/max(meanBytes, 1), minFetchRecordLimit), maxRecordCount)), byteLimit
}

// estimateRecordCount returns how many of the donor's objects have byteCount bytes, from low to high.
func (s *Session) estimateRecordCount(byteCount int64, low, high int) int {
	meanBytes := s.Status.LiveBytes / max(int64(s.Status.ObjectCount), 1)
	return int(min(max(byteCount/max(meanBytes, 1), int64(low)), int64(high)))
}

// getStreamCount returns how many concurrent fetches of large bodies the ceiling of a catch-up needs.
func (p *Puller) getStreamCount() int {
	return int(min(max(p.getCatchUpLimits().Ceiling.Bytes/streamBytesPerSecond, 1), maxStreamCount))
}

// GetConcurrency returns how many concurrent pulls of keys keep all donors busy.
func (p *Puller) GetConcurrency() int {
	return max(p.getStreamCount(), workersPerDonor*len(p.cluster.ListPeers()))
}

// getSmallStreamCount is getStreamCount for small records.
func (p *Puller) getSmallStreamCount() int {
	return int(min(p.getCatchUpLimits().Ceiling.Records/streamRecordsPerSecond, int64(p.getStreamCount())))
}

// getBlobCopyCount returns how many blobs one stream copies at a time. Each waits for the scheduler within its timeout.
func (p *Puller) getBlobCopyCount() int {
	return int(min(p.getCatchUpRate().Bytes/(2*streamBytesPerSecond), maxBlobCopyCount))
}
