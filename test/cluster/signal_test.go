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
	cluster := harness.NewCluster(t, harness.Options{Size: 1})
	node := cluster.Nodes[0]
	node.Kill()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	command := node.NewCommand("serve")
	command.Stderr = writer
	node.StartCommand(command)
	cluster.WaitUntilVoting()

	require.NoError(t, reader.Close())
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2} {
		node.Signal(signal)
	}
	require.NoError(t, node.OpenBucket("tiles").Create(t.Context()))
	// The drain writes to the log.
	require.NoError(t, node.Stop(syscall.SIGTERM))
}
