package clients_test

import (
	"bufio"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestProxy(t *testing.T) {
	t.Parallel()
	d := newDeploymentOfSize(t, "http", 1)
	proxy := d.StartProxy(d.Nodes)
	bucket := proxy.OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))

	t.Run("does not serve as root", func(t *testing.T) {
		processes, err := procfs.AllProcs()
		require.NoError(t, err)
		workerCount := 0
		for _, process := range processes {
			if stat, err := process.Stat(); err != nil || stat.PPID != proxy.PID {
				continue
			}
			status, err := process.NewStatus()
			require.NoError(t, err)
			require.NotContains(t, status.UIDs, uint64(0))
			require.NotContains(t, status.GIDs, uint64(0))
			workerCount++
		}
		require.Equal(t, 1, workerCount)
	})

	t.Run("adds no length to a PUT", func(t *testing.T) {
		require.NoError(t, bucket.Put(t.Context(), "key", []byte("content")))
		socket := d.dialAddress(t, proxy.Address)
		c := &connection{socket, t, bufio.NewReader(socket)}
		c.send(c.formatRequest("PUT", presignTarget(t, bucket, "PUT", "key")))
		c.requireResponse("PUT", 411)
		requireObject(t, bucket, "key", []byte("content"))
	})
}
