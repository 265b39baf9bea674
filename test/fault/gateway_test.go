package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
	"plenum/test/history"
)

const (
	gatewayCount     = 3
	gatewayNodeCount = 5
)

// gatewayCluster is a cluster whose recorder has gateways as its endpoints. Those with odd indexes serve HTTPS, and so HTTP/2.
type gatewayCluster struct {
	*cluster
	gateways []*harness.Gateway
	clients  *clientNetwork
	links    *nodeLinks
	random   *rand.Rand
}

func newGatewayCluster(t *testing.T, seed uint64) *gatewayCluster {
	var certificatePath string
	c := &gatewayCluster{clients: newClientNetwork(t), links: newNodeLinks(t), random: rand.New(rand.NewPCG(seed, 0))}
	c.cluster = newCluster(t, gatewayNodeCount, func(node *harness.Node) {
		if settings := &node.Config.S3; settings.TLSKeyFile != "" {
			certificatePath, settings.TLSCertificateFile, settings.TLSKeyFile = settings.TLSKeyFile, "", ""
		}
	})
	var nodeURLs []string
	for _, node := range c.Nodes {
		nodeURLs = append(nodeURLs, c.links.addNode(node.Config.S3.Listen))
	}
	for index := range gatewayCount {
		options := harness.GatewayOptions{Endpoints: nodeURLs}
		if index%2 == 1 {
			options.CertificateFile, options.KeyFile = certificatePath, certificatePath
		}
		c.gateways = append(c.gateways, c.StartGateway(options))
	}
	c.recorder = c.newGatewayRecorder()
	return c
}

// newGatewayRecorder starts a history whose clients never tell a gateway that they have closed a connection.
func (c *gatewayCluster) newGatewayRecorder() *history.Recorder {
	secrets := c.Nodes[0].Config.Cluster
	options := history.Options{
		AccessKeyID: secrets.RootAccessKeyID, SecretAccessKey: secrets.RootSecretAccessKey, TLS: c.tls, Dial: c.clients.dial,
	}
	for _, g := range c.gateways {
		options.Endpoints = append(options.Endpoints, g.GetEndpoint())
	}
	recorder := history.NewRecorder(options)
	c.t.Cleanup(recorder.Close)
	c.retryUntilSuccess(func() *history.Operation { return recorder.CreateBucket(c.t.Context(), history.Target{}) })
	return recorder
}

func (c *gatewayCluster) killGateway(index int) {
	require.False(c.t, harness.HasExited(c.gateways[index].GetPID()), "gateway %d had exited by itself", index)
	c.gateways[index].Kill()
}

// startOverwrites has few clients for each key, so that one of them soon replaces and reads a write whose
// response is late, and still sees it if that write takes effect again.
func (c *gatewayCluster) startOverwrites() (stop func()) {
	return c.startLoad(func(ctx context.Context) {
		var clients sync.WaitGroup
		for index := range 12 {
			target := history.Target{Endpoint: index % gatewayCount, Key: fmt.Sprint("handoff/", index/gatewayCount)}
			clients.Go(func() {
				for requestContext := context.WithoutCancel(ctx); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					if rand.IntN(4) == 0 {
						c.recorder.Delete(requestContext, target)
					} else {
						c.recorder.Put(requestContext, target, 1000)
					}
					c.recorder.Read(requestContext, history.Operation{Kind: history.KindGet, Endpoint: target.Endpoint, Key: target.Key})
				}
			})
		}
		clients.Wait()
	})
}

// holdFault keeps the current fault in place until the serving gateways have answered every kind of request.
func (c *gatewayCluster) holdFault(serving []int) {
	c.t.Helper()
	start := time.Now()
	require.NoError(c.t, c.recorder.CheckProgress(c.t.Context(), serving, progressBounds))
	time.Sleep(*holdTime - time.Since(start))
}

// abandonWrites sends writes to a gateway that cannot finish them yet, and loses their connections.
// Each client then does the opposite through the other gateway. resume runs meanwhile, or else afterwards.
func (c *gatewayCluster) abandonWrites(index, otherIndex int, resume func()) {
	var clients sync.WaitGroup
	for range 30 {
		clients.Go(func() { c.recorder.AbandonWrite(c.t.Context(), index, otherIndex, time.Second) })
	}
	time.Sleep(100 * time.Millisecond)
	c.clients.loseConnections(c.gateways[index].Address)
	time.Sleep(time.Duration(c.random.Int64N(int64(*holdTime))))
	resume()
	clients.Wait()
}

// gatewayFaults receive the indexes of the nodes and of the gateways in random order, and undo what they do.
var gatewayFaults = []struct {
	name   string
	inject func(c *gatewayCluster, nodes, gateways []int)
}{
	{"kill a minority of the nodes", func(c *gatewayCluster, nodes, gateways []int) {
		c.killNodes(nodes[:2]...)
		c.holdFault(gateways)
		c.Nodes[nodes[0]].Start()
		c.Nodes[nodes[1]].Start()
	}},
	{"pause a minority of the nodes", func(c *gatewayCluster, nodes, gateways []int) {
		c.pauseNodes(nodes[:2]...)
		c.holdFault(gateways)
		c.resumeNodes(nodes[:2]...)
	}},
	{"cut a minority of the nodes off from their peers", func(c *gatewayCluster, nodes, gateways []int) {
		c.network.setPartition(func(from, to int) linkState {
			if slices.Contains(nodes[:2], from) != slices.Contains(nodes[:2], to) {
				return linkSilent
			}
			return linkOpen
		})
		c.holdFault(gateways)
		c.network.heal()
	}},
	{"kill a gateway", func(c *gatewayCluster, _, gateways []int) {
		c.killGateway(gateways[0])
		c.holdFault(gateways[1:])
		c.gateways[gateways[0]].Start()
	}},
	{"restart each gateway gracefully", func(c *gatewayCluster, _, gateways []int) {
		for _, index := range gateways {
			c.gateways[index].Restart()
		}
	}},
	{"abandon writes in each paused gateway", func(c *gatewayCluster, _, gateways []int) {
		for position, index := range gateways {
			c.gateways[index].Pause()
			c.abandonWrites(index, gateways[(position+1)%gatewayCount], func() { c.gateways[index].Signal(syscall.SIGCONT) })
		}
	}},
	{"abandon writes while all nodes are paused", func(c *gatewayCluster, nodes, gateways []int) {
		c.pauseNodes(nodes...)
		c.abandonWrites(gateways[0], gateways[1], func() { c.resumeNodes(nodes...) })
	}},
	{"overlap short kills and pauses of nodes and gateways", func(c *gatewayCluster, _, _ []int) {
		for range 10 {
			nodes, gateways := c.random.Perm(gatewayNodeCount), c.random.Perm(gatewayCount)
			paused := nodes[1 : 1+c.random.IntN(3)]
			c.killNodes(nodes[0])
			c.pauseNodes(paused...)
			c.gateways[gateways[0]].Pause()
			time.Sleep(time.Duration(c.random.Int64N(int64(*holdTime) / 2)))
			c.clients.loseConnections(c.gateways[c.random.IntN(gatewayCount)].Address)
			c.killGateway(gateways[1])
			c.gateways[gateways[0]].Signal(syscall.SIGCONT)
			c.Nodes[nodes[0]].Start()
			c.resumeNodes(paused...)
			c.gateways[gateways[1]].Start()
			time.Sleep(time.Duration(c.random.Int64N(int64(*holdTime) / 4)))
		}
	}},
	{"delay and drop many messages to and from the nodes during overwrites", func(c *gatewayCluster, _, _ []int) {
		defer c.links.faultPercent.Store(c.links.faultPercent.Swap(15))
		defer c.startOverwrites()()
		time.Sleep(2 * *holdTime)
	}},
}

func TestPromisesHoldThroughGateways(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			c := newGatewayCluster(t, seed)
			stopLoad := c.startLoad(func(ctx context.Context) {
				c.recorder.Run(ctx, history.Workload{Seed: seed, ClientCount: 12, Interval: *interval / 2, Contention: 0.1, IsVersioned: seed%2 == 0})
			})
			c.links.faultPercent.Store(4)
			for range *roundCount {
				for _, index := range c.random.Perm(len(gatewayFaults)) {
					nodes, gateways := c.random.Perm(gatewayNodeCount), c.random.Perm(gatewayCount)
					t.Logf("%6.1fs %s %v %v", c.recorder.GetTime().Seconds(), gatewayFaults[index].name, nodes, gateways)
					gatewayFaults[index].inject(c, nodes, gateways)
					c.waitUntilVoting()
					require.NoError(t, c.recorder.CheckProgress(t.Context(), gateways, progressBounds))
				}
			}
			for _, fault := range []linkFault{lateRequest, lateRelease, droppedResponse, truncatedResponse} {
				c.WaitUntil("the links have had a "+string(fault), func() bool { return c.links.getFaultCount(fault) > 0 })
				t.Logf("%6d %s", c.links.getFaultCount(fault), fault)
			}
			stopLoad()
			c.links.faultPercent.Store(0)
			time.Sleep(maxLinkDelay) // The late messages arrive before the final reads.
			c.WaitUntilConverged()
			require.NoError(t, c.recorder.ReadAll(t.Context(), false))
			report := history.Check(c.recorder.GetHistory())
			require.True(t, len(report.Violations) == 0, "%s", report)
			t.Logf("\n%s", report)
		})
	}
}

// The links imitate a node that does not wait for its release, and a gateway that resends a released write as a new one.
func TestCheckerFindsWritesWithoutReleaseOrHandoff(t *testing.T) {
	t.Parallel()
	c := newGatewayCluster(t, *firstSeed)
	for _, name := range []string{"release", "handoff"} {
		c.links.faultPercent.Store(0)
		c.links.releasesAllOffers.Store(name == "release")
		c.links.removesHandoffs.Store(name == "handoff")
		c.recorder = c.newGatewayRecorder()
		c.links.faultPercent.Store(10)
		c.WaitUntil("the checker reports the lack of the "+name, func() bool {
			stopLoad := c.startOverwrites()
			time.Sleep(time.Second)
			stopLoad()
			report := history.Check(c.recorder.GetHistory())
			return slices.ContainsFunc(report.Violations, func(v history.Violation) bool { return v.Rule != history.RuleStatus })
		})
	}
}
