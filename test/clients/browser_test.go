package clients_test

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// browserRequest holds the arguments of one call of fetch.
type browserRequest struct {
	URL     string            `json:"url"`
	Method  string            `json:"method,omitempty"`
	Headers map[string]string `json:"headers,omitempty"`
}

// browserResponse is what a script can see of a response.
type browserResponse struct {
	// Status is 0 if fetch failed, as it does without CORS headers.
	Status  int
	Headers map[string]string
	BodyHex string
}

// renderInBrowser returns the DOM of a page after its scripts have run for a minute of virtual time.
func (d *deployment) renderInBrowser(t *testing.T, pageURL string, arguments ...string) string {
	arguments = append(append(arguments, getChromiumArguments()...),
		"--disable-gpu", "--user-data-dir=profile", "--virtual-time-budget=60000", "--dump-dom", pageURL)
	if d.authority != nil {
		// Chromium has no option for a CA file, so it trusts this one public key.
		hash := sha256.Sum256(d.authority.serverCertificate.RawSubjectPublicKeyInfo)
		arguments = append(arguments, "--ignore-certificate-errors-spki-list="+base64.StdEncoding.EncodeToString(hash[:]))
	}
	return d.newShell(t).runScript(`chromium "$@"`, arguments...)
}

// readPageOutput decodes the percent-encoded JSON in the output element of a page.
func (d *deployment) readPageOutput(t *testing.T, pageURL string, output any, arguments ...string) {
	document := d.renderInBrowser(t, pageURL, arguments...)
	match := regexp.MustCompile(`<output>(.+)</output>`).FindStringSubmatch(document)
	require.NotNil(t, match, document)
	encoded, err := url.PathUnescape(match[1])
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(encoded), output))
}

// fetchInBrowser sends requests from a page of another origin, and also returns
// the results of the manual's readRange function for each URL.
func (d *deployment) fetchInBrowser(t *testing.T, requests ...browserRequest) (responses []browserResponse, manualResults []string) {
	page, err := os.ReadFile("testdata/viewer.html")
	require.NoError(t, err)
	encodedRequests, err := json.Marshal(requests)
	require.NoError(t, err)
	script := readSnippets(t, "clients.md", "Browser viewers")[0].code
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, strings.NewReplacer("MANUAL_SNIPPET", script, "REQUESTS", string(encodedRequests)).Replace(string(page)))
	}))
	defer origin.Close()

	d.readPageOutput(t, origin.URL, &[]any{&responses, &manualResults})
	require.Len(t, responses, len(requests))
	return responses, manualResults
}

func TestBrowserReadsTilesFromAnotherOrigin(t *testing.T) {
	harness.RequireTool(t, "chromium")
	requireClient(t, "aws")
	runForEachScheme(t, func(t *testing.T, d *deployment) {
		bucket, content := d.createBucket(t, "tiles"), generateContent(6, 50_000)
		require.NoError(t, bucket.Put(t.Context(), "level 0/tile", content))
		publish := readSnippets(t, "s3-api.md", "Anonymous access and CORS")[0].code
		d.newShell(t).runScript(strings.Replace(publish, `"s3:GetObject"`, `["s3:GetObject", "plenum:ReadAvailable"]`, 1))
		d.createBucket(t, "without-cors")
		getURL := func(node int, path string) string { return d.Nodes[node].GetEndpoint() + path }
		const tilePath = "/tiles/level%200/tile"
		byteRange := map[string]string{"Range": "bytes=100-199"}

		responses, manualResults := d.fetchInBrowser(t,
			browserRequest{URL: getURL(2, tilePath), Headers: byteRange},
			// A suffix range needs a preflight request.
			browserRequest{URL: getURL(3, tilePath), Headers: map[string]string{"Range": "bytes=-16"}},
			browserRequest{URL: getURL(4, tilePath), Method: http.MethodHead},
			browserRequest{URL: getURL(5, "/tiles/absent")},
			browserRequest{URL: getURL(6, "/tiles?list-type=2")},
			browserRequest{URL: getURL(6, "/without-cors/tile")},
		)
		require.Equal(t, []int{206, 206, 200, 404, 403, 0}, getStatuses(responses))
		require.Equal(t, hex.EncodeToString(content[100:200]), responses[0].BodyHex)
		require.Equal(t, "bytes 100-199/50000", responses[0].Headers["content-range"])
		require.Equal(t, hex.EncodeToString(content[len(content)-16:]), responses[1].BodyHex)
		require.Equal(t, "50000", responses[2].Headers["content-length"])
		head, err := bucket.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &bucket.Name, Key: new("level 0/tile")})
		require.NoError(t, err)
		require.Equal(t, *head.ETag, responses[2].Headers["etag"])
		for _, response := range responses[:4] {
			require.Equal(t, "quorum", response.Headers[harness.ConsistencyHeader])
		}
		require.Equal(t, "quorum "+hex.EncodeToString(content[:4]), manualResults[0])
		require.Equal(t, "absent", manualResults[3])

		d.WaitUntilConverged()
		for _, node := range d.Nodes[3:] {
			node.Kill()
		}
		available := map[string]string{"Range": "bytes=100-199", harness.ConsistencyHeader: "available"}
		responses, manualResults = d.fetchInBrowser(t,
			// Nodes 0 and 1 have not served the bucket to a browser yet.
			browserRequest{URL: getURL(0, tilePath), Headers: byteRange},
			browserRequest{URL: getURL(2, "/tiles/absent")},
			browserRequest{URL: getURL(1, tilePath), Headers: available},
			browserRequest{URL: getURL(2, tilePath+"?"+harness.ConsistencyHeader+"=available"), Headers: byteRange},
		)
		require.Equal(t, []int{503, 503, 206, 206}, getStatuses(responses))
		for _, response := range responses[2:] {
			require.Equal(t, "possibly-stale", response.Headers[harness.ConsistencyHeader])
			require.Equal(t, hex.EncodeToString(content[100:200]), response.BodyHex)
		}
		require.Contains(t, manualResults[1], "status 503")
	})
}

func TestBrowserDrawsTiledImageOverHTTP2WhileANodeIsKilled(t *testing.T) {
	harness.RequireTool(t, "chromium")
	requireClient(t, "aws")
	t.Parallel()
	const screenCount, screenBytes, killedScreen = 8, 48 * 128 * 128 * 4, 3
	for _, path := range []string{"direct", "gateway"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			d := newDeployment(t, "https")
			bucket := d.createBucket(t, "tiles")
			d.newShell(t).runScript(readSnippets(t, "s3-api.md", "Anonymous access and CORS")[0].code)
			// Directly, the browser loses one of its node's peers. Behind the gateway, it loses a node that serves it.
			endpoint := d.Nodes[0].GetEndpoint()
			if path == "gateway" {
				endpoint = d.startGateway(nil).GetEndpoint()
			}
			var screenURLs []string
			var expectedDigests []uint32
			for screen := range screenCount {
				pixels := generateContent(screen, screenBytes)
				// A canvas keeps only opaque pixels exactly.
				for alpha := 3; alpha < len(pixels); alpha += 4 {
					pixels[alpha] = 255
				}
				key := fmt.Sprint("screen-", screen)
				require.NoError(t, bucket.Put(t.Context(), key, pixels))
				screenURLs = append(screenURLs, endpoint+"/tiles/"+key)
				digest := fnv.New32a()
				digest.Write(pixels)
				expectedDigests = append(expectedDigests, digest.Sum32())
			}
			page, err := os.ReadFile("testdata/tiled_image.html")
			require.NoError(t, err)
			encodedURLs, err := json.Marshal(screenURLs)
			require.NoError(t, err)
			var requestedCount atomic.Int64
			victimPID := d.Nodes[1].GetPID()
			origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path != "/screen-requested" {
					_, _ = io.WriteString(writer, strings.Replace(string(page), "SCREEN_URLS", string(encodedURLs), 1))
				} else if requestedCount.Add(1) == killedScreen {
					assert.NoError(t, syscall.Kill(victimPID, syscall.SIGKILL))
				}
			}))
			defer origin.Close()

			var result struct {
				Digests []uint32
				Errors  []string
			}
			logPath := filepath.Join(t.TempDir(), "network.json")
			d.readPageOutput(t, origin.URL, &result, "--log-net-log="+logPath)
			require.Error(t, d.Nodes[1].Stop(syscall.SIGTERM), "the node has been killed")
			require.Empty(t, result.Errors)
			require.Equal(t, expectedDigests, result.Digests)
			networkLog, err := os.ReadFile(logPath)
			require.NoError(t, err)
			// The log has this pseudo-header only for requests over HTTP/2.
			require.GreaterOrEqual(t, strings.Count(string(networkLog), ":path: /tiles/screen-"), screenCount*48)
		})
	}
}

func getStatuses(responses []browserResponse) (statuses []int) {
	for _, response := range responses {
		statuses = append(statuses, response.Status)
	}
	return statuses
}
