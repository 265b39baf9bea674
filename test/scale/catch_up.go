package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"plenum/internal/admin"
	"plenum/internal/repair"
)

// The rates, in records per second, of 80 million missed writes in 10 minutes, and of 180 million objects in 20.
const minCatchUpRate, minRebuildRate = 80e6 / 600, 180e6 / 1200

// copyResult is the victim's view of a catch-up.
type copyResult struct {
	Seconds float64
	// Unfinished, unless empty, is the state at the time limit.
	Unfinished string
}

// runCatchUp seeds a new cluster whose victim lacks the recent writes. Each run starts from a copy of those disks.
func (m *machine) runCatchUp(ctx context.Context) {
	m.seedCluster(ctx, true)
	for run := 1; run <= m.runCount; run++ {
		if run > 1 {
			m.stopCluster(ctx)
		}
		if m.server != nil && m.runCount > 1 {
			m.resetDisk(run)
			m.exitOnError(cacheFiles(filepath.Join(m.settings.Storage.DataDirectory, "index")))
		}
		if !m.isVictim() {
			m.startOwnNode(ctx)
		}
		// The donors of a real catch-up have not just started.
		m.waitForMachines(ctx)
		time.Sleep(m.getWarmUp())
		result, load := m.measureCopy(ctx)
		healthy := m.measureHealthyLoad(ctx)
		v := judgeCopy(fmt.Sprintf("catch-up %d", run), m.history.getLength()-m.history.getBaseLength(), minCatchUpRate, result, load)
		v.addLatencyRatio(-1, load, healthy)
		v.addFigure("worst second %.1f ms, healthy %.1f ms", load.WorstSecondMilliseconds, healthy.WorstSecondMilliseconds)
		if m.gatewayPort == 0 {
			v.addLatencyRatio(m.getVictimIndex(), load, healthy)
		}
		v.addFailures(healthy)
		m.printVerdict(v)
	}
}

// resetDisk saves the stopped node's data directory and witness before the first run, and restores them before each other.
// All nodes go back to the same instant, so none of them has an old disk.
func (m *machine) resetDisk(run int) {
	for savedName, path := range map[string]string{"saved-data": m.settings.Storage.DataDirectory, "saved-witness": m.findWitnessPath()} {
		source, destination := m.getNodePath(savedName), path
		if run == 1 {
			source, destination = destination, source
		}
		m.exitOnError(os.RemoveAll(destination))
		if output, err := exec.Command("cp", "--archive", "--reflink=auto", source, destination).CombinedOutput(); err != nil {
			m.exitOnError(fmt.Errorf("copy %s: %s: %w", source, output, err))
		}
		if run == m.runCount {
			m.exitOnError(os.RemoveAll(source))
		}
	}
}

// cacheFiles reads the files of directory into the page cache, where those of a running node would be.
func cacheFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	for index := 0; index < len(entries) && err == nil; index++ {
		_, err = os.ReadFile(filepath.Join(directory, entries[index].Name()))
	}
	return err
}

func (m *machine) runEmptyDisk(ctx context.Context) {
	m.waitUntilSettled(ctx)
	var objectCount uint64
	if m.isVictim() {
		status, err := m.getStatus(ctx)
		m.exitOnError(err)
		objectCount = status.Nodes[m.index].ObjectCount
		m.stopNode(syscall.SIGKILL)
		m.exitOnError(os.RemoveAll(m.settings.Storage.DataDirectory))
	}
	objectCount = exchangeValues(ctx, m, objectCount)[m.getVictimIndex()]
	result, load := m.measureCopy(ctx)
	v := judgeCopy("empty-disk", objectCount, minRebuildRate, result, load)
	v.addFigure("GET p99 %.1f ms", load.getQuantile(-1, 0.99))
	m.printVerdict(v)
}

// measureCopy starts the victim and then the load, or with --warm the other way round, and measures both until the victim has caught up.
func (m *machine) measureCopy(ctx context.Context) (copyResult, *measurement) {
	started, warmUp := time.Now(), time.Duration(0)
	if m.isLoadWarm {
		warmUp = m.getWarmUp()
	} else if m.isVictim() {
		m.startOwnNode(ctx)
	}
	var own copyResult
	load := m.measureLabLoad(ctx, warmUp, func() {
		if m.isVictim() && m.isLoadWarm {
			stopped := started
			started = time.Now()
			m.startOwnNode(ctx)
			m.server.downtimes = append(m.server.downtimes, interval{stopped, time.Now()})
		}
		if m.isVictim() {
			var donorObjectCount uint64
			err := m.pollStatus(ctx, m.timeLimit, func(status *admin.Status) error {
				donorObjectCount = cmp.Or(donorObjectCount, status.Nodes[0].ObjectCount)
				return checkCaughtUp(&status.Nodes[m.index], donorObjectCount)
			})
			own = copyResult{time.Since(started).Seconds(), describeError(err)}
		}
	})
	return exchangeValues(ctx, m, own)[m.getVictimIndex()], load
}

// checkCaughtUp returns nil if node votes, has pulled everything that some peer holds, and has as many objects as a donor had.
func checkCaughtUp(node *admin.NodeStatus, donorObjectCount uint64) error {
	hasVerifiedPeer := slices.ContainsFunc(node.Repair.Peers, func(peer repair.PeerReport) bool { return peer.VerifiedAgeSeconds != nil })
	if node.State == admin.StateVoting && node.Repair.CatchUp == nil && hasVerifiedPeer && node.ObjectCount >= max(donorObjectCount, 1) {
		return nil
	}
	return fmt.Errorf("%s is %s and %s, with %d of %d objects", node.Name, node.State, node.Repair.Phase, node.ObjectCount, donorObjectCount)
}

func judgeCopy(name string, recordCount uint64, minRate float64, result copyResult, load *measurement) *verdict {
	v, maxSeconds := &verdict{name: name}, float64(recordCount)/minRate
	load.maxCollectionWait = time.Duration(maxSeconds) * time.Second
	v.addLimit(fmt.Sprintf("%d records in s", recordCount), result.Seconds, maxSeconds)
	v.addMiss(result.Unfinished)
	v.addFigure("peak memory %.2f GiB, index depth %.0f", load.getPeak(getMemoryGiB), load.getPeak(getIndexDepth))
	v.addLoad(load)
	return v
}
