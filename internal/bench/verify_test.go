package bench

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/bench/client"
	"plenum/internal/bench/report"
)

func startServer(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// createRun returns a prefilled run of 120 keys.
func createRun(t testing.TB, sizes string, urls ...string) *run {
	flags := targetFlags{
		target:       target{bucket: "tiles", options: client.Options{Timeout: time.Minute}},
		endpointURLs: urls, accessKey: testAccessKey, secretKey: testSecretKey, region: "us-east-1",
	}
	target, err := flags.buildTarget()
	require.NoError(t, err)
	workload := getDefaultWorkload()
	workload.sizes, workload.keyCount, workload.connectionCount, workload.warmup = sizes, 120, 4, 0
	workload.multipartSize, workload.partSize = "700KB", "300KB"
	model, err := newModel(&workload)
	require.NoError(t, err)
	run, err := newRun(target, workload, model)
	require.NoError(t, err)
	require.NoError(t, run.prefillKeys(t.Context(), 0))
	return run
}

func createWorker(t testing.TB, run *run) *worker {
	worker := run.newWorker(0)
	t.Cleanup(worker.connection.Close)
	return worker
}

// performOperations performs the named operations in order, until one fails.
func performOperations(worker *worker, names string) error {
	for name := range strings.FieldsSeq(names) {
		if err := operations[slices.Index(getOperationNames(), name)].perform(worker); err != nil {
			return err
		}
	}
	return nil
}

func TestPlantedBugsAreWrongAnswers(t *testing.T) {
	fullBatch := strings.Repeat("put ", deleteBatchSize) + "delete-objects"
	// With one key, every operation addresses the same object.
	for _, testCase := range []struct {
		bug, operations, message string
		keyCount                 uint64
	}{
		{"flipped byte", "get", "body differs", 1},
		{"short body", "get", "length", 1},
		{"short body", "head", "length", 1},
		{"long body", "get", "body differs", 1},
		{"long body", "range", "Content-Range", 1},
		{"ignored range", "range", "status 200, expected 206", 1},
		{"false 404", "get", "status 404", 1},
		{"false 404", "head", "status 404", 1},
		{"stale read", "overwrite get", "stale generation", 1},
		{"stale read", "overwrite head", "stale generation", 1},
		{"stale read", "overwrite range", "stale generation", 1},
		{"stale read", "overwrite copy get-new", "stale generation", 1},
		{"stale body with new metadata", "overwrite get", "body differs", 1},
		{"wrong ETag", "get", "ETag", 1},
		{"wrong ETag", "put", "ETag", 1},
		{"wrong ETag", "multipart", "ETag", 1},
		{"lost put", "put get-new", "status 404", 1},
		{"lost put", "put-if-absent get-new", "status 404", 1},
		{"false 412", "put put-if-absent", "status 412", 1},
		{"lost delete", "put delete not-found", "deleted or never written", 1},
		{"lost delete", fullBatch + " not-found", "deleted or never written", 1},
		{"unreported delete", fullBatch, "not reported", 1},
		{"empty copy", "copy get-new", "length 0", 1},
		{"reordered parts", "multipart get-new", "body differs", 1},
		{"wrong listed size", "list-one", "entry 0", 120},
		{"ignored max-keys", "list-one", "entries, expected 1", 1},
		{"first entry missing", "list", "entry 0", 120},
		{"last entry missing", "list", "119 Contents entries", 120},
		{"first entry missing", "list-delimiter", "common prefix 0", 120},
		{"last entry missing", "list-delimiter", "1 CommonPrefixes entries", 120},
	} {
		for _, sizes := range []string{"16", "5KB-40KB"} {
			t.Run(testCase.bug+"/"+sizes, func(t *testing.T) {
				t.Parallel()
				server := newTestServer()
				worker := createWorker(t, createRun(t, sizes, startServer(t, server)))
				worker.model.keyCount = testCase.keyCount
				require.NoError(t, performOperations(worker, testCase.operations))
				server.plantBug(testCase.bug)
				err := performOperations(worker, testCase.operations)
				require.ErrorContains(t, err, testCase.message)
				require.Equal(t, report.KindWrongAnswer, classifyError(err))
			})
		}
	}
}

func TestFailuresAreClassifiedAndTheConnectionRecovers(t *testing.T) {
	server := newTestServer()
	worker := createWorker(t, createRun(t, "30KB", startServer(t, server)))
	for bug, expectedKind := range map[string]string{"overload": "503 SlowDown", "disconnect": kindConnection} {
		server.plantBug(bug)
		require.Equal(t, expectedKind, classifyError(performOperations(worker, "get")))
		server.plantBug("")
		require.NoError(t, performOperations(worker, "get"))
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	worker.target.options.Timeout = 20 * time.Millisecond
	require.Equal(t, report.KindTimeout, classifyError(performOperations(worker, "get")))
}

func TestUnacknowledgedOverwriteMayTakeEffectLater(t *testing.T) {
	workload := getDefaultWorkload()
	model, err := newModel(&workload)
	require.NoError(t, err)
	var generations []uint64
	for _, isAcknowledged := range []bool{true, false, true} {
		generation, ok := model.beginOverwrite(7)
		require.True(t, ok)
		_, ok = model.beginOverwrite(7)
		require.False(t, ok, "a second overwrite while one is in flight")
		model.endOverwrite(7, isAcknowledged)
		generations = append(generations, generation)
	}
	acknowledged := model.getAcknowledgedGeneration(7)
	require.Equal(t, generations[2], acknowledged)
	require.True(t, model.isStale(7, generations[0], acknowledged))
	require.False(t, model.isStale(7, generations[1], acknowledged))
	require.False(t, model.isStale(7, generations[2], acknowledged))
}

func TestTruncatedBodyHasItsOwnKindOnlyAfterAnOverwriteHasBegun(t *testing.T) {
	server := newTestServer()
	worker := createWorker(t, createRun(t, "5KB", startServer(t, server)))
	worker.model.keyCount = 1
	require.NoError(t, performOperations(worker, "overwrite"))
	server.plantBug("disconnect")
	require.Equal(t, kindConnection, classifyError(performOperations(worker, "get")))
	worker.model.beginOverwrite(0)
	require.Equal(t, kindReplaced, classifyError(performOperations(worker, "get")))
}
