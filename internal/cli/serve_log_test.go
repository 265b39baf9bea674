package cli

import (
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestNodeServesWhileNobodyReadsItsLog(t *testing.T) {
	cluster := createDevCluster(t, 1)
	reader, output, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer output.Close()
	capacity, err := unix.FcntlInt(output.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = output.Write(make([]byte, capacity))
	require.NoError(t, err)

	process := exec.CommandContext(t.Context(), os.Args[0], "serve", "--config", cluster.getConfigPath(0))
	process.Env, process.Stderr = append(os.Environ(), commandVariable+"=1"), output
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The context has killed it.
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + cluster.loadConfig(0).S3.Listen + "/-/ready")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, waitTimeout, pollInterval)
}
