package cluster_test

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

const writerCount = 200

type putResult struct {
	key, document string
	status        int
	isClosed      bool
	err           error
}

// startPut reads the response while it sends body, since the node may answer and close before it has read that.
func startPut(t *testing.T, bucket harness.Bucket, key, body string, results chan<- putResult) {
	input := &s3.PutObjectInput{Bucket: &bucket.Name, Key: &key}
	presigned, err := s3.NewPresignClient(bucket.Client).PresignPutObject(t.Context(), input)
	require.NoError(t, err)
	request, err := http.NewRequest(http.MethodPut, presigned.URL, strings.NewReader(body))
	require.NoError(t, err)
	connection, err := net.Dial("tcp", request.Host)
	require.NoError(t, err)
	go func() { _ = request.Write(connection) }()
	go func() {
		defer connection.Close()
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		if err != nil {
			results <- putResult{key: key, err: err}
			return
		}
		defer response.Body.Close()
		document, err := io.ReadAll(response.Body)
		results <- putResult{key, string(document), response.StatusCode, response.Close, err}
	}()
}

// sendSlowedBurst starts writerCount PUTs, and lets the peers run for 1% of the next 1.5 s. So the overload
// does not depend on the machine's speed.
func sendSlowedBurst(t *testing.T, bucket harness.Bucket, peers []*harness.Node, prefix, body string) chan putResult {
	results := make(chan putResult, writerCount)
	for round := range 5 {
		for _, peer := range peers {
			peer.Pause()
		}
		for index := 0; round == 0 && index < writerCount; index++ {
			startPut(t, bucket, fmt.Sprint(prefix, index), body, results)
		}
		require.NoError(t, bucket.Get(t.Context(), "viewed", harness.WithAvailable).Err, "a read beside the burst")
		time.Sleep(300 * time.Millisecond)
		for _, peer := range peers {
			peer.Signal(syscall.SIGCONT)
		}
		time.Sleep(3 * time.Millisecond)
	}
	return results
}

func TestOverloadOfTilesIsRefusedWithoutReadingTheBodies(t *testing.T) {
	cluster := harness.NewCluster(t, harness.Options{Size: 3})
	bucket, body := createBucket(t, cluster)[0], strings.Repeat("tile", 333_000/4)
	require.NoError(t, bucket.Put(t.Context(), "viewed", []byte(body)))
	cluster.WaitUntilConverged()
	var storedKeys, refusedKeys []string
	cluster.WaitUntil("a PUT is refused", func() bool {
		results := sendSlowedBurst(t, bucket, cluster.Nodes[1:], rand.Text(), body)
		for range writerCount {
			result := <-results
			require.NoError(t, result.err, result.key)
			switch {
			case result.status == http.StatusOK:
				storedKeys = append(storedKeys, result.key)
			case strings.Contains(result.document, "<Code>SlowDown</Code>"):
				require.Contains(t, result.document, "has waited for 1s")
				require.True(t, result.isClosed, "the connection of %s stays open", result.key)
				refusedKeys = append(refusedKeys, result.key)
			default: // The peers did not run for long enough to stay connected.
				require.Contains(t, result.document, "<Code>ServiceUnavailable</Code>")
			}
		}
		return len(refusedKeys) > 0
	})

	cluster.WaitUntil("a PUT succeeds", func() bool { return bucket.Put(t.Context(), "later", []byte(body)) == nil })
	for _, key := range storedKeys {
		requireBody(t, bucket, key, body)
	}
	for _, key := range refusedKeys {
		require.Equal(t, http.StatusNotFound, bucket.Get(t.Context(), key).Status, key)
	}
}
