package quorum

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockHistoryDatesVersionsThatAreAheadOfTheWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history clockHistory
		start := time.Now()
		early, ahead := uint64(start.Add(-time.Minute).UnixMicro()), uint64(start.Add(time.Hour).UnixMicro())
		for index := range uint64(3) {
			history.addSample(ahead+index, time.Now())
			time.Sleep(time.Second)
		}
		for versionTime, expected := range map[uint64]time.Duration{early: -time.Minute, ahead: 0, ahead + 1: time.Second, ahead + 3: 3 * time.Second} {
			require.Equal(t, expected, history.estimateTime(versionTime, time.Now()).Sub(start))
		}

		for index := range uint64(2 * maxClockSampleCount) {
			history.addSample(ahead+index, time.Now())
			time.Sleep(clockSampleInterval)
		}
		require.Len(t, history.samples, maxClockSampleCount)
	})
}

func TestKeyWithoutARecordCountsAsDeletedWhenAPurgedTombstoneMayHaveBeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		write := pendingCommit{coordinator: &Coordinator{now: time.Now, tombstoneGrace: time.Minute}}
		for floorAge, expectedAge := range map[time.Duration]time.Duration{time.Second: time.Minute, time.Hour: time.Hour} {
			write.lastWrite.clockFloor = uint64(time.Now().Add(-floorAge).UnixMicro())
			require.Equal(t, expectedAge, time.Since(write.getLastWriteTime(time.Now(), time.Now())))
		}

		requestStart := time.Now()
		time.Sleep(time.Hour)
		write.lastWrite.clockFloor = uint64(time.Now().UnixMicro())
		require.Equal(t, time.Minute, requestStart.Sub(write.getLastWriteTime(requestStart, time.Now())), "a purge during a slow request")
	})
}
