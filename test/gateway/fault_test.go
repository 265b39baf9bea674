package gateway_test

import (
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/testproxy"
	"plenum/test/harness"
)

func TestNoRequestFailsWhileThreeNodesFailInTurn(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*harness.Node){
		"killed": (*harness.Node).Kill,
		"frozen": (*harness.Node).Pause,
		"restarted": func(node *harness.Node) {
			_ = node.Stop(syscall.SIGTERM)
			node.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDeployment(t, harness.Options{})
			clients := d.startLoad(t, 4)
			for _, node := range d.Nodes[:3] {
				clients.waitForRounds()
				fail(node)
			}
			clients.waitForRounds()
			clients.stop()
		})
	}
}

func TestNoRequestFailsWhileANodeIsCutOffFromItsPeers(t *testing.T) {
	t.Parallel()
	var links []*testproxy.Proxy
	d := newDeployment(t, harness.Options{Size: 3, Configure: func(node *harness.Node) {
		for name, address := range node.Config.Members {
			if (name == "node-0") != (node.Index == 0) {
				links = append(links, testproxy.Start(t, address))
				node.Config.Members[name] = links[len(links)-1].GetAddress()
			}
		}
	}})
	clients := d.startLoad(t, 4)
	clients.waitForRounds()
	for _, link := range links {
		link.SetStalled(true)
	}
	d.gateway.WaitUntilCurrent(2)
	clients.waitForRounds()
	clients.stop()
}

// startDownloadsOfFirstNode returns a whole and a ranged download that node 0 serves.
func (d *deployment) startDownloadsOfFirstNode(t *testing.T) []*download {
	d.WaitUntilConverged()
	d.gateway.WriteNodesFile(harness.GetEndpoints(d.Nodes[:1]))
	d.gateway.WaitUntilCurrent(1)
	downloads := []*download{d.startDownload(t, 0), d.startDownload(t, 12_345)}
	d.gateway.WriteNodesFile(harness.GetEndpoints(d.Nodes))
	d.gateway.WaitUntilCurrent(len(d.Nodes))
	return downloads
}

func TestDownloadsResumeOnAnotherNode(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*harness.Node){"killed": (*harness.Node).Kill, "frozen": (*harness.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDeployment(t, harness.Options{Size: 3})
			downloads := d.startDownloadsOfFirstNode(t)
			fail(d.Nodes[0])
			for _, download := range downloads {
				download.requireRemainder(t)
			}
			require.GreaterOrEqual(t, d.gateway.SumMetric("resumes_total"), 2.0)
		})
	}
}

func TestDownloadOfAReplacedObjectEndsShortAndMixesNoVersions(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, harness.Options{Size: 3})
	downloads := d.startDownloadsOfFirstNode(t)
	d.Nodes[0].Kill()
	require.NoError(t, d.bucket.Put(t.Context(), "scan", generateContent(1, scanBytes)))
	for _, download := range downloads {
		actual, err := io.ReadAll(download.body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.True(t, string(actual) == string(download.expected[:len(actual)]), "the download has bytes of another version")
	}
}
