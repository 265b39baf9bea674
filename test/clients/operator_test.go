package clients_test

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/test/harness"
)

func TestAlertRulesPassTheirUnitTests(t *testing.T) {
	t.Parallel()
	output, err := exec.Command(harness.RequireTool(t, "promtool"), "test", "rules", "../../deploy/alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestStatusPageRefreshesInBrowser(t *testing.T) {
	t.Parallel()
	harness.RequireTool(t, "chromium")
	d := &deployment{Cluster: harness.NewCluster(t, harness.Options{Size: 3})}
	adminURL := &url.URL{Scheme: "http", Host: d.Nodes[0].Config.Admin.Listen}
	var healthyPage string
	harness.WaitUntil(t, "the page shows three voting nodes", func() bool {
		response, err := d.HTTPClient.Get(adminURL.String())
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		healthyPage = string(body)
		return strings.Contains(healthyPage, "<h1>Healthy: 3 of 3 nodes vote</h1>")
	})
	livePage := d.renderInBrowser(t, adminURL.String())
	require.Regexp(t, `<p id="offline"[^>]* hidden`, livePage)
	require.NotContains(t, livePage, `id="static"`)

	// renderOldPage opens the old page with a script added, so only the page's own
	// script can show a change. serveRefresh answers its requests for a new page.
	proxy := httputil.NewSingleHostReverseProxy(adminURL)
	proxy.ErrorLog = log.New(t.Output(), "", 0)
	renderOldPage := func(script string, serveRefresh http.HandlerFunc) string {
		origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.Header.Get("Sec-Fetch-Mode") == "navigate":
				_, _ = io.WriteString(writer, strings.Replace(healthyPage, "</body>", "<script>"+script+"</script></body>", 1))
			case request.URL.Path != "/":
				proxy.ServeHTTP(writer, request)
			default:
				serveRefresh(writer, request)
			}
		}))
		defer origin.Close()
		return d.renderInBrowser(t, origin.URL)
	}

	for name, serveRefresh := range map[string]http.HandlerFunc{
		"error": func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) },
		"foreign page": func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, "<main>Log in</main>")
		},
	} {
		page := renderOldPage("", serveRefresh)
		assert.Contains(t, page, "<title>No answer · Plenum</title>", name)
		assert.Regexp(t, `<p id="offline"[^>]* role="alert">node-0 does not answer`, page, name)
	}

	require.Contains(t, livePage, `<a href="http://`+d.Nodes[1].Config.Admin.Listen+`/">node-1</a>`)

	// On a phone, every cell is on the screen without sideways scrolling.
	phonePage := renderOldPage(`
		const frame = document.createElement("iframe");
		frame.width = 360;
		frame.srcdoc = document.head.querySelector("[rel=stylesheet]").outerHTML + document.querySelector("main").outerHTML;
		frame.onload = () => {
			const edges = [...frame.contentDocument.querySelectorAll("td, svg")].map(cell => cell.getBoundingClientRect().right);
			document.body.dataset.fits = edges.length > 30 && Math.max(...edges) <= 360;
		};
		document.body.append(frame);`, proxy.ServeHTTP)
	assert.Contains(t, phonePage, `data-fits="true"`)

	// Virtual time stands still during a real request, so a stub must hang instead.
	page := renderOldPage(`fetch = () => new Promise(() => {});`, proxy.ServeHTTP)
	assert.Contains(t, page, "<title>Out of date · Plenum</title>")
	assert.Regexp(t, `<p id="offline"[^>]* role="alert">This page is out of date`, page)

	// A suspended tab runs no timers. The notice must be there before its first paint.
	page = renderOldPage(`
		setTimeout(() => {
			document.dispatchEvent(new Event("visibilitychange"));
			document.body.dataset.warned = !document.getElementById("offline").hidden;
		}, 30000);
		setTimeout = setInterval = () => {};`, proxy.ServeHTTP)
	assert.Contains(t, page, `data-warned="true"`)

	d.Nodes[2].Kill()
	page = renderOldPage(`
		getSelection().selectAllChildren(document.querySelector("h1 + dl dt"));
		setInterval(() => { document.body.dataset.selection = getSelection(); }, 1000);`, proxy.ServeHTTP)
	require.Contains(t, page, "<h1>Degraded: 2 of 3 nodes vote</h1>")
	require.Contains(t, page, `data-selection="Data"`)
	require.Regexp(t, `<tr class="unreachable"><td>node-2</td>`, page)
	require.Contains(t, page, "one more failure stops requests")
	require.Regexp(t, `<p id="offline"[^>]* hidden`, page)
}

func TestStatusKeepsDowntimeWhenReportingNodeRestarts(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 3})
	getNodes := func(index int) []admin.NodeStatus {
		status, err := cluster.Nodes[index].TryGetStatus()
		if err != nil {
			return make([]admin.NodeStatus, len(cluster.Nodes))
		}
		return status.Nodes
	}
	cluster.Nodes[2].Kill()
	harness.WaitUntil(t, "node-1 has missed node-2 for 5 s", func() bool { return getNodes(1)[2].BehindSeconds > 5 })
	cluster.Nodes[0].Kill()
	cluster.Nodes[0].Start()
	var nodes []admin.NodeStatus
	harness.WaitUntil(t, "node-0 reaches node-1", func() bool {
		nodes = getNodes(0)
		return nodes[1].State == admin.StateVoting
	})
	require.Greater(t, nodes[2].BehindSeconds, 5.0)
}

func TestGatewayRetriesReadsOnAnotherNode(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "http")
	bucket, content := d.createBucket(t, "tiles"), generateContent(7, 50_000)
	require.NoError(t, bucket.Put(t.Context(), "tile", content))
	d.WaitUntilConverged()

	bucket = d.startGateway(nil).OpenBucket("tiles")

	// The client never retries, and the listings reach the failed node before the health checks exclude it. A paused
	// node stays paused, so a read that waits for it cannot succeed.
	for _, injectFault := range []func(){d.Nodes[3].Kill, func() { d.Nodes[5].Signal(syscall.SIGSTOP) }} {
		injectFault()
		for index := range 4 * len(d.Nodes) {
			require.Empty(t, listKeys(t, bucket, strconv.Itoa(index)))
			requireObject(t, bucket, "tile", content)
		}
	}
}
