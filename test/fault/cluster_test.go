// Package fault checks Plenum's promises on real processes and sockets, from
// the histories of clients that run while nodes, disks and links fail.
package fault

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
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
	nodeCount = 7
	// tombstoneGrace is short, so that collection runs between and during faults.
	tombstoneGrace   = 200 * time.Millisecond
	finalReadTimeout = 10 * time.Minute
)

func TestMain(m *testing.M) { harness.Main(m) }

// cluster is a set of processes whose peer traffic passes through proxies, and
// the recorder of its clients.
type cluster struct {
	*harness.Cluster
	t        *testing.T
	network  network
	recorder *history.Recorder
	tls      *tls.Config
}

// newCluster starts size nodes and creates the history's bucket. The nodes with odd
// indexes serve HTTPS, and so HTTP/2. configure may be nil.
func newCluster(t *testing.T, size int, configure func(*harness.Node)) *cluster {
	certificatePath, clientTLS := writeCertificate(t)
	c := &cluster{t: t, network: network{}, tls: clientTLS}
	c.Cluster = harness.NewCluster(t, harness.Options{Size: size, TLS: clientTLS, Configure: func(node *harness.Node) {
		settings := node.Config
		settings.Repair.TombstoneGrace.Duration = tombstoneGrace
		settings.S3.DrainDelay.Duration = 100 * time.Millisecond
		if node.Index%2 == 1 {
			settings.S3.TLSCertificateFile, settings.S3.TLSKeyFile = certificatePath, certificatePath
		}
		for index, name := range settings.GetMemberNames() {
			if index != node.Index {
				settings.Members[name] = c.network.addProxy(t, node.Index, index, settings.Members[name])
			}
		}
		if configure != nil {
			configure(node)
		}
	}})
	var endpoints []string
	for _, node := range c.Nodes {
		endpoints = append(endpoints, node.GetEndpoint())
	}
	c.recorder = c.newRecorder(endpoints)
	t.Cleanup(c.saveEvidence)
	return c
}

// newRecorder starts a history and creates its bucket.
func (c *cluster) newRecorder(endpoints []string) *history.Recorder {
	secrets := c.Nodes[0].Config.Cluster
	recorder := history.NewRecorder(history.Options{
		Endpoints: endpoints, AccessKeyID: secrets.RootAccessKeyID, SecretAccessKey: secrets.RootSecretAccessKey,
		TLS: c.tls,
	})
	c.t.Cleanup(recorder.Close)
	c.retryUntilSuccess(func() *history.Operation { return recorder.CreateBucket(c.t.Context(), history.Target{}) })
	return recorder
}

// saveEvidence keeps the history, the status and the logs of a failed test.
func (c *cluster) saveEvidence() {
	if !c.t.Failed() {
		return
	}
	directory, err := os.MkdirTemp("", "plenum-fault-")
	require.NoError(c.t, err)
	require.NoError(c.t, c.recorder.GetHistory().Save(filepath.Join(directory, "history.jsonl")))
	for _, node := range c.Nodes {
		status, _ := runCommand(node, "status", "--json") // Fails for a stopped node.
		require.NoError(c.t, os.WriteFile(filepath.Join(directory, node.Config.Name+".log"), []byte(node.ReadLog()), 0o600))
		require.NoError(c.t, os.WriteFile(filepath.Join(directory, node.Config.Name+".status"), []byte(status), 0o600))
	}
	c.t.Logf("the history and the logs are in %s", directory)
}

// runCommand runs a plenum command with the node's configuration, and returns its output.
func runCommand(node *harness.Node, arguments ...string) (string, error) {
	output, err := node.NewCommand(arguments...).Output()
	return string(output), err
}

func (c *cluster) waitUntilVoting() {
	c.t.Helper()
	c.WaitUntil("all running nodes vote", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(node *harness.Node) bool { return node.IsRunning() && !node.Probe("/-/voting") })
	})
}

// retryUntilSuccess makes new requests, each of them recorded, until one succeeds.
func (c *cluster) retryUntilSuccess(send func() *history.Operation) {
	c.t.Helper()
	c.WaitUntil("a request succeeds", func() bool {
		operation := send()
		return operation != nil && operation.IsSuccess()
	})
}

func (c *cluster) putObject(key string, size int64) {
	c.t.Helper()
	c.retryUntilSuccess(func() *history.Operation { return c.recorder.Put(c.t.Context(), history.Target{Key: key}, size) })
}

func (c *cluster) deleteKeys(keys []string) {
	c.t.Helper()
	c.retryUntilSuccess(func() *history.Operation { return c.recorder.DeleteKeys(c.t.Context(), 0, keys) })
}

// startLoad runs load in the background. The returned function cancels and awaits it.
func (c *cluster) startLoad(load func(ctx context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { load(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// killNodes sends SIGKILL to all the nodes before it waits for any.
func (c *cluster) killNodes(indexes ...int) {
	for _, index := range indexes {
		c.Nodes[index].Signal(syscall.SIGKILL)
	}
	for _, index := range indexes {
		require.EqualError(c.t, c.Nodes[index].Stop(syscall.SIGKILL), "signal: killed", "node-%d had exited by itself", index)
	}
}

// pauseNodes returns once all threads of the nodes have stopped.
func (c *cluster) pauseNodes(indexes ...int) {
	for _, index := range indexes {
		c.Nodes[index].Pause()
	}
}

func (c *cluster) resumeNodes(indexes ...int) {
	for _, index := range indexes {
		c.Nodes[index].Signal(syscall.SIGCONT)
	}
}

// checkHistory ends a test whose load has stopped. The nodes must converge with
// no client request. Then every key is read through every node, first at quorum
// and then with the nodes isolated, so that each answers from its own disk. By then
// no copy may be damaged. damagedNodes are the nodes whose files the test has damaged.
func (c *cluster) checkHistory(damagedNodes ...int) *history.Report {
	t := c.t
	ctx, cancel := context.WithTimeout(t.Context(), finalReadTimeout)
	defer cancel()
	requireNoViolation := func() *history.Report {
		report := history.Check(c.recorder.GetHistory())
		require.True(t, len(report.Violations) == 0, "%s", report)
		return report
	}
	requireNoViolation()
	c.WaitUntilConverged()
	require.NoError(t, c.recorder.ReadAll(ctx, false))
	// The reads may have missed damage, because a peer or a cache can serve a node's content.
	for _, index := range damagedNodes {
		c.WaitUntil(fmt.Sprintf("node-%d completes a scrub", index), func() bool {
			_, err := c.Nodes[index].Scrub() // Fails while the node rebuilds a damaged index.
			return err == nil
		})
	}
	c.WaitUntilConverged()
	require.NoError(t, c.verifyAllCopies())

	c.network.setPartition(func(int, int) linkState { return linkRefused })
	start := c.recorder.GetTime()
	require.NoError(t, c.recorder.ReadAll(ctx, true))
	c.recorder.AddOutage(start, getIndexes(len(c.Nodes)))
	return requireNoViolation()
}

// verifyAllCopies returns an error if a scrub finds damage on any node.
func (c *cluster) verifyAllCopies() error {
	for _, node := range c.Nodes {
		if damagedCount, err := node.Scrub(); err != nil {
			return err
		} else if damagedCount > 0 {
			return fmt.Errorf("%s has %d damaged records or digests, expected 0", node.Config.Name, damagedCount)
		}
	}
	return nil
}

func getIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}
