package clients_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"plenum/test/harness"
)

var scanMebibytes = flag.Int("scan-mib", 128, "size of the multipart scan in MiB, at least 128; each cluster stores it seven times in TMPDIR")

const (
	// The part size and concurrency are the AWS CLI's defaults.
	scanPartSize     = 8 << 20
	scanConcurrency  = 10
	maxResidentDelta = 256 << 20
)

// readMemoryField returns a field of /proc/PID/status in bytes.
func readMemoryField(t *testing.T, node *harness.Node, field string) (size int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.GetPID()))
	require.NoError(t, err)
	_, value, _ := strings.Cut(string(status), field+":")
	_, err = fmt.Sscan(value, &size)
	require.NoError(t, err)
	return size << 10
}

func getStoredSize(node *harness.Node) (size int64) {
	// The node renames and deletes files meanwhile, so errors are expected.
	_ = filepath.WalkDir(node.GetDataDirectory(), func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}

// scan is one multipart object, known by the hashes of its parts.
type scan struct {
	bucket, key string
	hashes      []uint64
}

// upload sends consecutive parts through different nodes, and calls killVictim
// while parts are in flight. Only a request through victim may fail.
func (s *scan) upload(t *testing.T, d *deployment, victim *harness.Node, killVictim func()) {
	ctx := t.Context()
	created, err := d.Nodes[0].NewClient().CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: &s.bucket, Key: &s.key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme,
	})
	require.NoError(t, err)
	parts := make([]types.CompletedPart, len(s.hashes))
	var group errgroup.Group
	group.SetLimit(scanConcurrency)
	for index := range parts {
		if index == max(len(parts)/3, scanConcurrency+1) {
			killVictim()
		}
		group.Go(func() error {
			content, number := generateContent(index, scanPartSize), int32(index+1)
			s.hashes[index] = xxh3.Hash(content)
			uploadPart := func(node *harness.Node) (*s3.UploadPartOutput, error) {
				return node.NewClient().UploadPart(ctx, &s3.UploadPartInput{
					Bucket: &s.bucket, Key: &s.key, UploadId: created.UploadId, PartNumber: &number,
					Body: bytes.NewReader(content), ChecksumAlgorithm: created.ChecksumAlgorithm,
				})
			}
			node := d.Nodes[index%len(d.Nodes)]
			output, err := uploadPart(node)
			if err != nil && node == victim {
				output, err = uploadPart(d.Nodes[index%victim.Index])
			}
			if err != nil {
				return fmt.Errorf("upload part %d: %w", number, err)
			}
			parts[index] = types.CompletedPart{PartNumber: &number, ETag: output.ETag, ChecksumCRC64NVME: output.ChecksumCRC64NVME}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	_, err = d.Nodes[1].NewClient().CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &s.bucket, Key: &s.key, UploadId: created.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(t, err)
}

// verify reads the scan through node in concurrent ranges of partsPerRequest parts.
func (s *scan) verify(t *testing.T, node *harness.Node, partsPerRequest int) {
	var group errgroup.Group
	group.SetLimit(scanConcurrency)
	for first := 0; first < len(s.hashes); first += partsPerRequest {
		group.Go(func() error {
			byteRange := fmt.Sprintf("bytes=%d-%d", first*scanPartSize, (first+partsPerRequest)*scanPartSize-1)
			output, err := node.NewClient().GetObject(t.Context(), &s3.GetObjectInput{Bucket: &s.bucket, Key: &s.key, Range: &byteRange})
			if err != nil {
				return err
			}
			defer output.Body.Close()
			if suffix := fmt.Sprint("/", len(s.hashes)*scanPartSize); !strings.HasSuffix(*output.ContentRange, suffix) {
				return fmt.Errorf("expected Content-Range to end in %q, got %q", suffix, *output.ContentRange)
			}
			for index := first; index < first+partsPerRequest; index++ {
				hash := xxh3.New()
				if _, err := io.CopyN(hash, output.Body, scanPartSize); err != nil {
					return fmt.Errorf("read part %d: %w", index+1, err)
				}
				if hash.Sum64() != s.hashes[index] {
					return fmt.Errorf("content of part %d differs", index+1)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait(), node.Config.Name)
}

func TestScanSurvivesKilledNodeInBoundedMemory(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, d *deployment) { checkScan(t, d, *scanMebibytes<<20) })
}

// A node that holds a quarter of this scan in memory fails. Each node stores all of it, so the clusters are small
// and run in sequence.
func TestScanIsNotBufferedByTheShippedBuild(t *testing.T) {
	t.Parallel()
	options := harness.Options{Size: 3, Binary: harness.BuildRelease(t)}
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) { checkScan(t, newDeploymentWithOptions(t, scheme, options), 4*maxResidentDelta) })
	}
}

// checkScan uploads scanBytes while a node is killed, reads them through every node, and checks each node's memory.
func checkScan(t *testing.T, d *deployment, scanBytes int) {
	s := &scan{bucket: d.createBucket(t, "scans").Name, key: "scan.tiff", hashes: make([]uint64, scanBytes/scanPartSize)}
	size, victim := len(s.hashes)*scanPartSize, d.Nodes[len(d.Nodes)-1]
	logThroughput := func(description string, transfer func()) {
		started := time.Now()
		transfer()
		t.Logf("%s: %.0f MiB/s", description, float64(size>>20)/time.Since(started).Seconds())
	}
	var initialResident []int
	for _, node := range d.Nodes {
		initialResident = append(initialResident, readMemoryField(t, node, "VmRSS"))
	}
	checkMemory := func(node *harness.Node) {
		delta := readMemoryField(t, node, "VmHWM") - initialResident[node.Index]
		t.Logf("%s: peak resident memory grew by %d MiB from %d MiB", node.Config.Name, delta>>20, initialResident[node.Index]>>20)
		if delta > maxResidentDelta {
			t.Errorf("%s: expected a growth of at most %d MiB", node.Config.Name, maxResidentDelta>>20)
		}
	}

	logThroughput("upload", func() {
		s.upload(t, d, victim, func() {
			checkMemory(victim)
			victim.Kill()
		})
	})
	victim.Start()
	d.WaitUntilVoting()
	logThroughput("concurrent ranges from the restarted node", func() { s.verify(t, victim, 1) })
	for _, node := range d.Nodes {
		harness.WaitUntil(t, node.Config.Name+" stores every part", func() bool { return getStoredSize(node) >= int64(size) })
		logThroughput("concurrent ranges from "+node.Config.Name, func() { s.verify(t, node, 1) })
	}
	logThroughput("one stream", func() { s.verify(t, d.Nodes[0], len(s.hashes)) })
	for _, node := range d.Nodes {
		checkMemory(node)
	}
}
