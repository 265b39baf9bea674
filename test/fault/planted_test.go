package fault

import (
	"bytes"
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/test/harness"
	"plenum/test/history"
)

// serverBug answers a request, with or without the help of a correct server.
type serverBug func(request *http.Request, forward func() *httptest.ResponseRecorder) *httptest.ResponseRecorder

func isObjectRequest(request *http.Request, method string) bool {
	return request.Method == method && request.URL.RawQuery == "" && strings.Count(request.URL.Path, "/") > 1
}

// newCacheBug repeats the first 200 response to each request that isCached accepts.
func newCacheBug(isCached func(*http.Request) bool) serverBug {
	var cache sync.Map
	return func(request *http.Request, forward func() *httptest.ResponseRecorder) *httptest.ResponseRecorder {
		response := forward()
		if !isCached(request) || response.Code != http.StatusOK {
			return response
		}
		first, _ := cache.LoadOrStore(request.URL.String(), response)
		return first.(*httptest.ResponseRecorder)
	}
}

// newDiscardBug acknowledges the object requests with method, and discards them.
func newDiscardBug(method string) serverBug {
	return func(request *http.Request, forward func() *httptest.ResponseRecorder) *httptest.ResponseRecorder {
		if isObjectRequest(request, method) {
			return httptest.NewRecorder()
		}
		return forward()
	}
}

// startProxy returns the URL of a server that puts bug in front of node.
func startProxy(t *testing.T, node *harness.Node, bug serverBug) string {
	target, err := url.Parse(node.GetEndpoint())
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		response := bug(request, func() *httptest.ResponseRecorder {
			recorded := httptest.NewRecorder()
			proxy.ServeHTTP(recorded, request)
			return recorded
		})
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(response.Body.Bytes())
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func hasViolation(recorder *history.Recorder, rule history.Rule) bool {
	return history.Check(recorder.GetHistory()).HasViolation(rule)
}

func TestCheckerFindsErrorsPlantedInAVersionedHistory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	stopLoad := c.startLoad(func(ctx context.Context) {
		c.recorder.Run(ctx, history.Workload{Seed: 1, Interval: 20 * time.Millisecond, IsVersioned: true})
	})
	c.WaitUntil("the history has 4,000 operations", func() bool { return len(c.recorder.GetHistory().Operations) >= 4000 })
	stopLoad()
	c.WaitUntilConverged()
	require.NoError(t, c.recorder.ReadAll(t.Context(), false))
	require.NoError(t, c.recorder.RemoveLockedVersions(t.Context()))
	report := history.Check(c.recorder.GetHistory())
	require.Empty(t, report.Violations, "%s", report)
	for _, plantedError := range history.PlantedErrors {
		planted := plantedError.Plant(c.recorder.GetHistory(), rand.New(rand.NewPCG(1, 0)))
		require.NotNil(t, planted, plantedError.Name)
		require.True(t, history.Check(planted).HasViolation(plantedError.Rule), plantedError.Name)
	}
}

func TestCheckerFindsBugsOfBrokenServers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	runWorkload := func(recorder *history.Recorder) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		recorder.Run(ctx, history.Workload{Seed: uint64(recorder.GetTime()), Interval: 50 * time.Millisecond})
	}
	for _, test := range []struct {
		name string
		rule history.Rule
		bug  serverBug
	}{
		{"cached objects", history.RuleStaleRead, newCacheBug(func(r *http.Request) bool { return isObjectRequest(r, http.MethodGet) })},
		{"cached listings", history.RuleStaleRead, newCacheBug(func(r *http.Request) bool { return r.URL.Query().Has("list-type") })},
		{"discarded PUTs", history.RuleLostWrite, newDiscardBug(http.MethodPut)},
		{"discarded DELETEs", history.RuleResurrection, newDiscardBug(http.MethodDelete)},
		{"flipped bits", history.RuleContent, func(r *http.Request, forward func() *httptest.ResponseRecorder) *httptest.ResponseRecorder {
			response := forward()
			if body := response.Body.Bytes(); isObjectRequest(r, http.MethodGet) && response.Code == http.StatusPartialContent {
				body[len(body)/2] ^= 1
			}
			return response
		}},
	} {
		recorder := c.newRecorder([]string{startProxy(t, c.Nodes[0], test.bug), c.Nodes[1].GetEndpoint()})
		c.WaitUntil("the checker reports "+test.name, func() bool {
			runWorkload(recorder)
			return hasViolation(recorder, test.rule)
		})
	}

	// This server answers from its own disk without a majority, and labels that as quorum.
	recorder := c.newRecorder([]string{startProxy(t, c.Nodes[0], func(r *http.Request, forward func() *httptest.ResponseRecorder) *httptest.ResponseRecorder {
		response := forward()
		response.Header().Set(harness.ConsistencyHeader, history.LabelQuorum)
		return response
	})})
	c.WaitUntilConverged()
	c.killNodes(1, 2)
	start := recorder.GetTime()
	require.NoError(t, recorder.ReadAll(t.Context(), true))
	require.False(t, hasViolation(recorder, history.RuleMajority))
	recorder.AddOutage(start, []int{0})
	require.True(t, hasViolation(recorder, history.RuleMajority))
}

func TestFinalCheckFindsADamagedCopy(t *testing.T) {
	t.Parallel()
	const damagedIndex = 2
	c := newCluster(t, 3, nil)
	// The background scrub must not find the damage first. Its next pass is a day later.
	c.WaitForStatus("the first scrub has ended", func(node, _ *admin.NodeStatus) bool {
		return node.Repair.Counters.ScrubPasses > 0
	})
	writeIDs := map[string]uint64{}
	for pattern, size := range map[string]int64{"segments/*": 2 << 10, "bodies/*.body": 2 << 20, "blobs/*": 9 << 20} {
		write := c.recorder.Put(t.Context(), history.Target{Key: filepath.Dir(pattern)}, size)
		require.True(t, write.IsSuccess(), "%s", write)
		writeIDs[pattern] = write.Value.WriteID
	}
	damageBodies := func() {
		c.WaitUntilConverged()
		require.NoError(t, c.verifyAllCopies())
		for pattern, writeID := range writeIDs {
			c.damageBody(damagedIndex, pattern, writeID)
		}
	}
	damageBodies()
	require.EqualError(t, c.verifyAllCopies(), "node-2 has 3 damaged records or digests, expected 0")
	damageBodies()
	c.checkHistory(damagedIndex)
}

// damageBody flips a bit in each intact copy of a write's body in the node's files that match pattern.
func (c *cluster) damageBody(index int, pattern string, writeID uint64) {
	c.pauseNodes(index)
	defer c.resumeNodes(index)
	paths, err := filepath.Glob(filepath.Join(c.Nodes[index].GetDataDirectory(), pattern))
	require.NoError(c.t, err)
	marker, fileCount := history.GetBodyMarker(writeID), 0
	damagedMarker := append([]byte{marker[0] ^ 1}, marker[1:]...)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		if bytes.Contains(content, marker) {
			require.NoError(c.t, os.WriteFile(path, bytes.ReplaceAll(content, marker, damagedMarker), 0o600))
			fileCount++
		}
	}
	require.Positive(c.t, fileCount, "no file that matches %s contains %q", pattern, marker)
}
