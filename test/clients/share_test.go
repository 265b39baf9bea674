package clients_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// createShare returns the path that plenum share prints.
func (d *deployment) createShare(t *testing.T, resource string) string {
	output, err := d.Nodes[0].NewCommand("share", resource, "--expires", "1h").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

func TestBrowsersRevalidateTilesAndReadNoStaleByte(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("testdata/cache_check.html")
	require.NoError(t, err)
	for _, name := range []string{"chromium/share", "chromium/public", "firefox/share", "firefox/public"} {
		t.Run(name, func(t *testing.T) {
			browser, access, _ := strings.Cut(name, "/")
			harness.RequireTool(t, browser)
			requireClient(t, "aws")
			t.Parallel()
			d := newDeploymentOfSize(t, "http", 3)
			bucket, path := d.createBucket(t, "tiles"), "/tiles/run-1/"
			if access == "share" {
				path = d.createShare(t, "tiles/run-1/")
			} else {
				d.newShell(t).runScript(readSnippets(t, "s3-api.md", "Anonymous access and CORS")[0].code)
			}
			var isRevisit atomic.Bool
			var revalidationCount atomic.Int64
			proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.Nodes[2].Config.S3.Listen})
			proxy.ModifyResponse = func(response *http.Response) error {
				if response.StatusCode == http.StatusNotModified {
					revalidationCount.Add(1)
				} else {
					assert.False(t, isRevisit.Load(), "an unchanged tile got status %d", response.StatusCode)
				}
				return nil
			}
			endpoint := httptest.NewServer(proxy)
			defer endpoint.Close()

			routes := http.NewServeMux()
			routes.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = fmt.Fprint(writer, strings.Replace(string(page), "BASE_URL", strconv.Quote(endpoint.URL+path), 1))
			})
			routes.HandleFunc("GET /revisit", func(http.ResponseWriter, *http.Request) { isRevisit.Store(true) })
			routes.HandleFunc("POST /write", func(_ http.ResponseWriter, request *http.Request) {
				key := "run-1/" + request.URL.Query().Get("key")
				if body, _ := io.ReadAll(request.Body); len(body) > 0 {
					assert.NoError(t, bucket.Put(t.Context(), key, body))
				} else {
					assert.NoError(t, bucket.Delete(t.Context(), key))
				}
			})
			var result struct {
				Errors    []string
				ReadCount int
			}
			runPage(t, browser, routes, "/", &result)
			t.Logf("%d reads, %d revalidations, %d wrong answers", result.ReadCount, revalidationCount.Load(), len(result.Errors))
			require.Empty(t, result.Errors)
			require.Greater(t, result.ReadCount, 400)
			require.Greater(t, revalidationCount.Load(), int64(40))
		})
	}
}
