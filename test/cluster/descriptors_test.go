package cluster_test

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/test/harness"
)

// newLimitedCommand returns the serve command of node under a soft and hard limit on open files.
func newLimitedCommand(t *testing.T, node *harness.Node, limit int) *exec.Cmd {
	command := node.NewCommand("serve")
	command.Path = harness.RequireTool(t, "sh")
	command.Args = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, limit), "sh"}, command.Args...)
	return command
}

func TestIdleConnectionsCannotExhaustDescriptors(t *testing.T) {
	t.Parallel()
	const limit, connectionCount = 1024, 1100
	cluster := harness.NewCluster(t, harness.Options{Size: 3})
	node := cluster.Nodes[0]
	require.NoError(t, node.OpenBucket("scans").Create(t.Context()))
	node.Kill()
	node.StartCommand(newLimitedCommand(t, node, limit))
	cluster.WaitUntilVoting()
	// No write now succeeds without the limited node's store.
	cluster.Nodes[2].Kill()

	for _, address := range []string{node.Config.S3.Listen, node.Config.Admin.Listen, node.Config.Peer.Listen} {
		for range connectionCount {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}
	}
	time.Sleep(4 * time.Second)
	cluster.HTTPClient.CloseIdleConnections()
	content := bytes.Repeat([]byte("123456789"), 1<<20)
	for _, entry := range []*harness.Node{cluster.Nodes[1], node} {
		bucket := entry.OpenBucket("scans")
		require.NoError(t, bucket.Put(t.Context(), entry.Config.Name, content), "through %s", entry.Config.Name)
		response := bucket.Get(t.Context(), entry.Config.Name)
		require.Equal(t, http.StatusOK, response.Status, "%v", response.Err)
		require.True(t, bytes.Equal(content, response.Body))
	}
	require.Equal(t, admin.StateVoting, node.GetStatus()[0].State)
	require.NotContains(t, node.ReadLog(), "too many open files")
}

func TestNodeRefusesDescriptorLimitThatCannotWork(t *testing.T) {
	t.Parallel()
	node := harness.NewCluster(t, harness.Options{Size: 1}).Nodes[0]
	// The running node's lock ends a second one that does not check the limit.
	output, err := newLimitedCommand(t, node, 256).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the limit on open files (RLIMIT_NOFILE) is 256")
}
