package clients_test

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
)

func requireTensorStorePython(t *testing.T) string {
	python := cmp.Or(os.Getenv("PLENUM_TENSORSTORE_PYTHON"), "python")
	requireOutput(t, "", python, "-c", "import tensorstore")
	return python
}

// runErasingWriters returns the output of tensorstore_erase.py. A reverse proxy holds the second write
// of the shard, which is the erasure, until delay after the other writer has finished.
func runErasingWriters(t *testing.T, mode string, delay time.Duration) string {
	python := requireTensorStorePython(t)
	d := newDeployment(t, "http")
	d.createBucket(t, "tiles")
	next := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.startGateway(nil).Address})
	var writeCount atomic.Int64
	held, released := make(chan struct{}), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		waitForEvent := func(event chan struct{}) {
			select {
			case <-event:
			case <-request.Context().Done():
			}
		}
		isWrite := request.Method == http.MethodPut || request.Method == http.MethodDelete
		switch path := request.URL.Path; {
		case path == "/wait-until-held":
			waitForEvent(held)
		case path == "/release":
			close(released)
		case isWrite && strings.HasSuffix(path, "/c/0/0") && writeCount.Add(1) == 2:
			close(held)
			waitForEvent(released)
			time.Sleep(delay)
			fallthrough
		default:
			next.ServeHTTP(writer, request)
		}
	}))
	defer server.Close()

	program, err := os.ReadFile("testdata/tensorstore_erase.py")
	require.NoError(t, err)
	s := d.newShell(t)
	s.prelude = "AWS_ENDPOINT_URL=" + server.URL
	snippets := readSnippets(t, "clients.md", "Concurrent array writers")
	recipe := snippets[slices.IndexFunc(snippets, func(candidate snippet) bool { return candidate.language == "python" })]
	s.writeFile("writers.py", []byte(recipe.code+string(program)+"run_writers(spec)\n"))
	output := s.runScript(`"$1" writers.py "$2"`, python, mode)
	require.Contains(t, output, "chunk: ")
	return output
}

func TestTensorStoreWithTheManualsSettingKeepsAChunkBesideAnErasure(t *testing.T) {
	t.Parallel()
	require.Contains(t, runErasingWriters(t, "manual", 0), "chunk: 7")
}

// TensorStore deletes a shard that it has found empty without a condition.
func TestTensorStoreWithDefaultsKeepsAChunkBesideAnErasure(t *testing.T) {
	t.Parallel()
	require.Contains(t, runErasingWriters(t, "default", 0), "chunk: 7")
}

// Nothing orders the requests, which go to different nodes. The shards are old enough for a first DELETE to succeed.
func TestTensorStoreWithDefaultsKeepsAllChunksIn300RacesWithErasures(t *testing.T) {
	t.Parallel()
	python := requireTensorStorePython(t)
	d := newDeploymentOfSize(t, "http", 3)
	d.createBucket(t, "tiles")
	shardAge := quorum.RecentWriteAge + 2*time.Second
	output := d.newShell(t).runScript(`"$1" "$TESTDATA/tensorstore_erase_races.py" 300 "${@:2}"`,
		python, fmt.Sprint(shardAge.Seconds()), d.Nodes[0].GetEndpoint(), d.Nodes[1].GetEndpoint(), d.Nodes[2].GetEndpoint())
	require.Contains(t, output, "lost writes: 0, lost erasures: 0.")
}

func TestTensorStoreWithDefaultsKeepsAChunkBesideADelayedErasure(t *testing.T) {
	t.Parallel()
	require.Contains(t, runErasingWriters(t, "default", 2*quorum.RecentWriteAge), "chunk: 7")
}
