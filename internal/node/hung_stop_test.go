package node

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/store/bodies"
)

// The open of a FIFO blocks as one on a hung disk does. The write of a blob ends by reading the generation file.
func TestStopDoesNotWaitForAPeerRequestOnAHungDisk(t *testing.T) {
	nodes := newCluster(t, 3)
	hung, bodyDirectory := nodes[0], t.TempDir()
	hung.settings.Storage.BodyDirectories = []string{bodyDirectory}
	hung.expectedStopError = "has not returned"
	startNodes(nodes)
	nodes[1].putTile()
	blobDirectory := filepath.Join(bodyDirectory, bodies.BlobsName)
	fifoPath := filepath.Join(blobDirectory, "GENERATION")
	require.NoError(t, os.MkdirAll(blobDirectory, 0o700))
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	defer func() { // The request resumes in a closed store, which then releases the lock of its only body disk.
		writer, err := os.OpenFile(fifoPath, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, os.Remove(fifoPath))
		require.NoError(t, writer.Close())
		require.Eventually(t, func() bool {
			reopened, err := OpenStore(hung.settings, slog.New(slog.DiscardHandler))
			return err == nil && reopened.Close() == nil
		}, waitTimeout, pollInterval)
	}()
	require.Eventually(t, func() bool { // An upload may leave out a member that lags.
		input := &s3.PutObjectInput{Bucket: new("tiles"), Key: new("scan"), Body: bytes.NewReader(make([]byte, 9<<20))}
		_, err := nodes[1].newRootClient().PutObject(t.Context(), input)
		completePaths, _ := filepath.Glob(filepath.Join(blobDirectory, strings.Repeat("[0-9a-f]", 2*len(record.BlobID{}))))
		return err == nil && len(completePaths) > 0
	}, waitTimeout, time.Second)

	stopped := make(chan error, 1)
	go func() { stopped <- hung.stop() }()
	select {
	case err := <-stopped:
		require.ErrorContains(t, err, hung.expectedStopError)
	case <-time.After(waitTimeout):
		t.Fatalf("the node still runs %s after its stop", waitTimeout)
	}
	_, err := OpenStore(hung.settings, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, bodyDirectory+": lock the directory")
}
