package cluster_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

func TestNodeOutlivesLogRotationAndItsLogReader(t *testing.T) {
	t.Parallel()
	node := harness.NewCluster(t, harness.Options{Size: 1}).Nodes[0]
	node.Kill()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	command := harness.NewCommand("serve", "--config", node.GetConfigPath())
	command.Stderr = writer
	startCommand(t, node, command)

	require.NoError(t, reader.Close())
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2} {
		require.NoError(t, command.Process.Signal(signal))
	}
	require.NoError(t, node.OpenBucket("tiles").Create(t.Context()))
	// The drain writes to the log.
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}
