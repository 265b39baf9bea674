package gateway

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newRouter returns an exchange whose gateway has nodeCount current nodes, and runs nothing.
func newRouter(t *testing.T, nodeCount int) *exchange {
	g := &Gateway{ctx: t.Context(), nodeTLS: new(tls.Config)}
	var nodes []*node
	for index := range nodeCount {
		nodes = append(nodes, g.newNode(&url.URL{Scheme: "http", Host: fmt.Sprintf("node-%d:9000", index)}))
		nodes[index].state.Store(int32(stateCurrent))
	}
	g.nodes.Store(&nodes)
	return &exchange{gateway: g}
}

func (x *exchange) routeRead(target string) *node {
	x.targetHash = hashTarget(target, false)
	return x.selectNode()
}

func TestKeysSpreadEvenlyAndOnlyThoseOfAFailedNodeMove(t *testing.T) {
	const keyCount = 70_000
	x := newRouter(t, 7)
	failed, owners, counts := x.gateway.getNodes()[3], make([]*node, keyCount), map[*node]int{}
	for index := range owners {
		owners[index] = x.routeRead(fmt.Sprintf("/tiles/0/%d/%d", index/100, index%100))
		counts[owners[index]]++
	}
	for _, n := range x.gateway.getNodes() {
		require.InEpsilon(t, keyCount/7, counts[n], 0.05)
	}
	failed.state.Store(int32(stateNotCurrent))
	for index, owner := range owners {
		selected := x.routeRead(fmt.Sprintf("/tiles/0/%d/%d?X-Amz-Signature=%d", index/100, index%100, index))
		require.True(t, selected != failed && (selected == owner || owner == failed), "key %d", index)
	}
}

func TestSharesOfOnePrefixPreferTheSameNode(t *testing.T) {
	require.Equal(t, hashTarget("/-/share/one/0/1", false), hashTarget("/-/share/two/0/1", false))
	require.NotEqual(t, hashTarget("/-/share/one/0/1", false), hashTarget("/-/share/one/0/2", false))
}

func TestHotKeyOverflowsToOtherNodes(t *testing.T) {
	x := newRouter(t, 7)
	for range 700 {
		x.routeRead("/tiles/hot").pendingCount.Add(1)
	}
	for _, n := range x.gateway.getNodes() {
		require.LessOrEqual(t, n.pendingCount.Load(), int64(150+loadSlack+1))
	}
}

func TestSilenceLimitFollowsTheRoundTrip(t *testing.T) {
	var peak roundTripPeak
	now := time.Now()
	addSamples := func(roundTrip time.Duration, count int) (limit time.Duration) {
		for range count {
			now = now.Add(probeInterval)
			limit = time.Duration(peak.addSample(roundTrip, now)) * tickInterval
		}
		return limit
	}
	require.Equal(t, 40*time.Millisecond, addSamples(200*time.Microsecond, 10), "a LAN")
	require.Equal(t, 100*time.Millisecond, addSamples(probeTimeout, 1), "one long pause")
	require.Equal(t, 40*time.Millisecond, addSamples(200*time.Microsecond, 24), "6 s later")
	require.Equal(t, 70*time.Millisecond, addSamples(20*time.Millisecond, 1))
	require.Equal(t, 330*time.Millisecond, addSamples(150*time.Millisecond, 3))
	require.Equal(t, maxSilence, addSamples(probeTimeout, 3))
}

func TestNodesFileAsEditorsSaveIt(t *testing.T) {
	const plain = "# Room 1\r\nhttp://a:9000,  https://B/ # new\r\n\r\nhttp://[::1]:9000"
	utf16 := "\xff\xfe" + strings.Join(strings.Split(plain, ""), "\x00") + "\x00"
	for _, text := range []string{plain, "\ufeff" + plain, utf16, strings.ReplaceAll(plain, "\n", "")} {
		urls, err := parseNodesFile(strings.NewReader(text))
		require.NoError(t, err)
		require.Equal(t, []string{"http://a:9000", "https://B/", "http://[::1]:9000"}, urls)
	}
	for text, expected := range map[string]string{
		"# none":                       "is empty",
		"10.0.0.10:9000":               `"10.0.0.10:9000" is invalid: expected http://HOST:PORT`,
		"http://a:9000/tiles":          "expected http://HOST:PORT",
		"http://a:70000":               "expected a port",
		"http://a:80 http://A":         "a:80 twice",
		strings.Repeat("x ", 100):      "100 URLs, and the limit is 64",
		strings.Repeat("#\n", 100_000): "exceeds 65536 bytes",
	} {
		_, err := parseNodesFile(strings.NewReader(text))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzNodesFile(f *testing.F) {
	f.Add("\ufeffhttp://a:9000, https://[::1] # b\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		if texts, err := parseNodesFile(strings.NewReader(text)); err == nil {
			urls, _ := parseNodeURLs(texts)
			for _, nodeURL := range urls {
				require.NotEmpty(t, nodeURL.Port())
			}
		}
	})
}

func TestChangedNodesFileTakesEffectAndFailsNoRequest(t *testing.T) {
	t.Parallel()
	arrived, isRemoved := make(chan struct{}), make(chan struct{})
	script := func(a *fakeAttempt) {
		if a.index == 0 {
			close(arrived)
			<-isRemoved
		}
		_, _ = a.ResponseWriter.Write([]byte(a.node.URL))
	}
	c := startCluster(t, 1, Options{}, script)
	added, path := c.startNode(script), filepath.Join(t.TempDir(), "nodes")
	results := make(chan result)
	go func() { results <- c.getTile() }()
	<-arrived

	require.NoError(t, os.WriteFile(path, []byte("mistyped"), 0o600))
	c.gateway.WatchNodesFile(path)
	waitUntil(t, func() bool { return strings.Contains(c.log.String(), "keeping the previous node list") })
	removed := c.gateway.getNodes()[0]
	require.NoError(t, os.WriteFile(path, []byte(added.URL), 0o600))
	waitUntil(t, func() bool { return c.gateway.getNodes()[0].url == added.URL })
	requireContent(t, []byte(added.URL), c.sendRequest(http.MethodGet, "/tiles/a", nil))
	close(isRemoved)
	requireContent(t, []byte(c.nodes[0].URL), <-results)
	waitUntil(t, func() bool { return removed.pool.getOpenCount() == 0 })
}
