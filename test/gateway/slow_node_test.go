package gateway_test

import (
	"syscall"
	"testing"
	"time"

	"plenum/test/harness"
)

func TestNodeThatKeepsPausingLosesItsShareAndRegainsIt(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, harness.Options{Size: 3})
	clients, slow := d.startLoad(t, 2), d.Nodes[0]
	getShare := func() float64 { return d.gateway.SumMetric("node_share", slow.GetEndpoint()) }
	harness.WaitUntil(t, "the share falls", func() bool {
		slow.Pause()
		time.Sleep(400 * time.Millisecond)
		slow.Signal(syscall.SIGCONT)
		time.Sleep(50 * time.Millisecond)
		return getShare() <= 0.5
	})
	harness.WaitUntil(t, "the share returns", func() bool { return getShare() == 1 })
	clients.stop()
}
