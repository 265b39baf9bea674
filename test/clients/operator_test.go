package clients_test

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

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
		healthyPage = d.renderInBrowser(t, adminURL.String())
		return strings.Contains(healthyPage, "<h1>Healthy: 3 of 3 nodes vote</h1>")
	})
	require.Regexp(t, `<p id="offline"[^>]* hidden`, healthyPage)

	// The browser navigates to the old page, so only the page's script can show a change.
	proxy := httputil.NewSingleHostReverseProxy(adminURL)
	proxy.ErrorLog = log.New(t.Output(), "", 0)
	var isAnswering atomic.Bool
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Header.Get("Sec-Fetch-Mode") == "navigate":
			_, _ = io.WriteString(writer, healthyPage)
		case request.URL.Path != "/" || isAnswering.Load():
			proxy.ServeHTTP(writer, request)
		default:
			writer.WriteHeader(http.StatusBadGateway)
		}
	}))
	defer origin.Close()

	page := d.renderInBrowser(t, origin.URL)
	require.Contains(t, page, "<title>No answer · Plenum</title>")
	require.Contains(t, page, `<p id="offline" role="alert">`)

	isAnswering.Store(true)
	d.Nodes[2].Kill()
	harness.WaitUntil(t, "the page shows the killed node", func() bool {
		page = d.renderInBrowser(t, origin.URL)
		return strings.Contains(page, "<h1>Degraded: 2 of 3 nodes vote</h1>")
	})
	require.Regexp(t, `<tr class="unreachable"><td>node-2</td>`, page)
	require.Contains(t, page, "one more failure stops requests")
}

func TestHAProxyRetriesReadsOnAnotherNode(t *testing.T) {
	t.Parallel()
	command := exec.Command(harness.RequireTool(t, "haproxy"), "-db", "-f", "../../deploy/haproxy.cfg")
	d := newDeployment(t, "http")
	bucket, content := d.createBucket(t, "tiles"), generateContent(7, 50_000)
	require.NoError(t, bucket.Put(t.Context(), "tile", content))
	d.WaitUntilConverged()

	address := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	command.Env = append(os.Environ(), "PLENUM_BIND="+address)
	for _, node := range d.Nodes {
		command.Env = append(command.Env, fmt.Sprintf("PLENUM_NODE_%d=%s", node.Index, node.Config.S3.Listen))
	}
	command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	defer func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}()
	bucket.Client = s3.New(bucket.Options(), func(options *s3.Options) { options.BaseEndpoint = new("http://" + address) })
	harness.WaitUntil(t, "the proxy serves", func() bool { return bucket.Get(t.Context(), "tile").Err == nil })

	// The client never retries, and round robin reaches the failed node before
	// the health checks exclude it. A paused node stays paused, so a read that
	// waits for it cannot succeed.
	for _, injectFault := range []func(){d.Nodes[3].Kill, func() { d.Nodes[5].Signal(syscall.SIGSTOP) }} {
		injectFault()
		for range 2 * len(d.Nodes) {
			requireObject(t, bucket, "tile", content)
		}
	}
}
