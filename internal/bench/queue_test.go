package bench

import (
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func computeQueueFigures(t *testing.T, flags string) (figures queueFigures) {
	output, err := executeCommand("queue --json --schedule-seed 1 --skew 0 %s", flags)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(output), &figures))
	return figures
}

// computeWaitProbability is Erlang's formula for P(wait <= serviceTimeCount) in an M/D/1 queue.
func computeWaitProbability(utilization, serviceTimeCount float64) (probability float64) {
	for term := 0.0; term <= serviceTimeCount; term++ {
		exponent := utilization * (term - serviceTimeCount)
		probability += (1 - utilization) * math.Pow(exponent, term) / math.Gamma(term+1) * math.Exp(-exponent)
	}
	return probability
}

func TestQueueOfOneDiskHasTheQuantilesOfMD1(t *testing.T) {
	const serviceMilliseconds = 10
	figures := computeQueueFigures(t, "--mix get --sizes 100KB --disks 1 --disk-bytes 10000000 --load 75 --duration 2h")
	require.InEpsilon(t, 75, figures.Shared.Rate, 0.01)
	require.Equal(t, figures.Shared, figures.Local)
	row := figures.Shared
	for quantile, milliseconds := range map[float64]float64{0.5: row.P50, 0.99: row.P99, 0.999: row.P999} {
		require.Less(t, computeWaitProbability(0.75, 0.92*milliseconds/serviceMilliseconds-1), quantile)
		require.Greater(t, computeWaitProbability(0.75, 1.08*milliseconds/serviceMilliseconds-1), quantile)
	}
}

func TestQueueLimitCountsOperationsAndEveryCopyOfAPut(t *testing.T) {
	for flags, expectedRate := range map[string]float64{
		"--mix get --sizes lab --keys 1000000 --disk-bytes 30000000": 7 * 30e6 / 333e3,
		"--mix get --sizes 257KiB --disk-operations 200":             7 * 200 / 2,
		"--mix get=10,put=1 --sizes 1MB --disk-bytes 30000000":       11 * 30 / (10.0/7 + 1),
	} {
		require.InEpsilon(t, expectedRate, computeQueueFigures(t, flags).MaximumRate, 0.01, flags)
	}
}

func TestSharedQueueHasAShorterTailThanLocalQueues(t *testing.T) {
	figures := computeQueueFigures(t, "--mix get --sizes lab --disk-bytes 30000000 --duration 5m")
	require.Less(t, 2*figures.Shared.P99, figures.Local.P99)
}

func TestQueueRejectsInvalidFlags(t *testing.T) {
	for flags, expectedMessage := range map[string]string{
		"":                                "no limit",
		"--disk-bytes 1 --disks 0":        "--disks 0",
		"--disk-bytes 1 --load NaN":       "--load NaN",
		"--disk-bytes 1 --mix list":       "--mix list",
		"--disk-bytes 1000000 --load 1e9": "requests/s: expected at most",
	} {
		_, err := executeCommand("queue %s", flags)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestGeneratorSendsTheRequestsOfTheQueueModel(t *testing.T) {
	store := newTestServer()
	var mutex sync.Mutex
	var readKeys []string
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			mutex.Lock()
			readKeys = append(readKeys, strings.TrimPrefix(request.URL.Path, "/plenum-bench/"))
			mutex.Unlock()
		}
		store.ServeHTTP(writer, request)
	}))
	defer server.Close()
	_, err := executeCommand("%s --sizes 1-20KB --rate 1000 --schedule-seed 5", getRunFlags(server.URL))
	require.NoError(t, err)
	objects := store.getObjects()
	actualSizesByIsPut := map[bool][]int64{}
	for _, key := range readKeys {
		actualSizesByIsPut[false] = append(actualSizesByIsPut[false], int64(len(objects[key].body)))
	}
	for key, stored := range objects {
		if strings.Contains(key, "/run-") {
			actualSizesByIsPut[true] = append(actualSizesByIsPut[true], int64(len(stored.body)))
		}
	}

	workload := getDefaultWorkload()
	workload.keyCount, workload.sizes, workload.scheduleSeed, workload.isAnonymous = 50, "1-20KB", 5, true
	workload.warmup, workload.duration = 0, 300*time.Millisecond
	run, err := newStandaloneRun(&target{}, workload)
	require.NoError(t, err)
	model, random := queueModel{run: run}, newRequestRandom()
	expectedSizesByIsPut := map[bool][]int64{}
	for _, scheduled := range workload.generateArrivals(1000) {
		random.seedRequest(workload.scheduleSeed, scheduled)
		size, isPut := model.selectTransfer(random, uint64(len(expectedSizesByIsPut[true])))
		expectedSizesByIsPut[isPut] = append(expectedSizesByIsPut[isPut], size)
	}
	for _, isPut := range []bool{false, true} {
		require.NotEmpty(t, actualSizesByIsPut[isPut])
		require.ElementsMatch(t, expectedSizesByIsPut[isPut], actualSizesByIsPut[isPut])
	}
}
