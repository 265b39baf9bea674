package queueing

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestServiceTimeFollowsTheStricterLimit(t *testing.T) {
	limit := Limit{BytesPerSecond: 10_000_000, OperationsPerSecond: 100}
	require.Equal(t, 10*time.Millisecond, limit.GetServiceTime(1))
	require.Equal(t, 100*time.Millisecond, limit.GetServiceTime(1_000_000))
	require.Equal(t, 10*time.Millisecond, Limit{OperationsPerSecond: 100}.GetServiceTime(OperationBytes))
	require.Zero(t, Limit{}.GetServiceTime(1_000_000))
}

// computeErlangC returns the probability that an arrival at an M/M/c queue waits.
func computeErlangC(serverCount int, utilization float64) float64 {
	offeredLoad, erlangB := float64(serverCount)*utilization, 1.0
	for count := 1; count <= serverCount; count++ {
		erlangB = offeredLoad * erlangB / (float64(count) + offeredLoad*erlangB)
	}
	return erlangB / (1 - utilization*(1-erlangB))
}

func TestEarliestIdleDiskGivesTheWaitingTimesOfMMC(t *testing.T) {
	const diskCount, utilization, arrivalCount = 7, 0.75, 1_000_000
	random := rand.New(rand.NewPCG(1, 2))
	drawDuration := func(rate float64) time.Duration {
		return time.Duration(random.ExpFloat64() / rate * float64(time.Second))
	}
	var disks []*Disk
	for range diskCount {
		disks = append(disks, &Disk{})
	}
	var arrival time.Duration
	var waitSeconds []float64 // of the arrivals that wait
	for range arrivalCount {
		arrival += drawDuration(diskCount * utilization)
		serviceTime := drawDuration(1)
		wait := SelectEarliestIdle(disks).SubmitTransfer(arrival, serviceTime) - arrival - serviceTime
		if wait > 0 {
			waitSeconds = append(waitSeconds, wait.Seconds())
		}
	}
	slices.Sort(waitSeconds)
	waitProbability := computeErlangC(diskCount, utilization)
	require.InEpsilon(t, waitProbability*arrivalCount, len(waitSeconds), 0.03)
	expectedP99 := math.Log(waitProbability/0.01) / (diskCount * (1 - utilization))
	require.InEpsilon(t, expectedP99, waitSeconds[len(waitSeconds)-arrivalCount/100], 0.05)
}
