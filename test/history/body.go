package history

import (
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
)

const (
	// minBodySize is long enough for the write ID, which makes each body unique.
	minBodySize = 32
	// markerOffset exceeds the size of the bodies that a node keeps in its index.
	markerOffset = 512
	// MarkerCount is the number of distinct body markers.
	MarkerCount = 5
)

// GetBodyMarker returns bytes that occur only in large bodies, and in one of every
// MarkerCount of those, so that a test can find some bodies on a disk.
func GetBodyMarker(number uint64) []byte {
	return fmt.Appendf(nil, "body marker %d", number%MarkerCount)
}

// generateBody returns the bytes of a write: a line that names the write, and
// then incompressible bytes with a marker.
func generateBody(writeID uint64, size int64) []byte {
	body := fmt.Appendf(make([]byte, 0, size+minBodySize), "write %d\n", writeID)
	for source := rand.NewPCG(writeID, 0); int64(len(body)) < size; {
		body = binary.LittleEndian.AppendUint64(body, source.Uint64())
	}
	copy(body[min(markerOffset, size):], GetBodyMarker(writeID))
	return body[:size]
}

// computeETag returns the ETag of a PUT or a part.
func computeETag(body []byte) string {
	sum := md5.Sum(body)
	return hex.EncodeToString(sum[:])
}

// computeMultipartETag returns the ETag of an object that consists of parts.
func computeMultipartETag(parts [][]byte) string {
	var sums []byte
	for _, part := range parts {
		sum := md5.Sum(part)
		sums = append(sums, sum[:]...)
	}
	return fmt.Sprintf("%s-%d", computeETag(sums), len(parts))
}
