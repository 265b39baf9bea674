package admission

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/s3/transport"
)

// beginWrite returns an admitted write that has read readBytes of a body of size bytes.
func beginWrite(t *testing.T, b *Budget, size, readBytes int64) *Reservation {
	r := new(b.NewReservation(0))
	require.NoError(t, r.Admit(t.Context(), ClassWrite, size))
	_, err := io.CopyN(io.Discard, &Upload{
		Context: t.Context(), Reservation: r, Source: bytes.NewReader(make([]byte, size)), Size: size,
		Class: ClassWrite, SegmentBytes: size, ReservedBytes: size,
	}, readBytes)
	require.NoError(t, err)
	return r
}

// answerLate is a client that takes 2 s to show that it is connected.
func answerLate(mayWait transport.WaitPolicy) (isDisconnected bool) {
	for start := time.Now(); time.Since(start) < 2*time.Second; time.Sleep(arrivalTimeout) {
		if !mayWait(time.Since(start)) {
			return true
		}
	}
	return false
}

func TestWritesThatWaitForTheirClientRefuseNoOthers(t *testing.T) {
	for size, count := range map[int64]int{1: 1000, 8 << 20: 40} {
		synctest.Test(t, func(t *testing.T) {
			b := NewBudget(capacityBytes, t.TempDir())
			defer b.Close()
			results := make(chan bool, count)
			for range count {
				r := beginWrite(t, b, size, size)
				go func() {
					isDisconnected := r.CheckClient(answerLate)
					r.Release()
					results <- isDisconnected
				}()
				require.Less(t, b.getUsedBytes(), int64(capacityBytes))
			}
			connectedCount := 0
			for range count {
				if !<-results {
					connectedCount++
				}
			}
			require.GreaterOrEqual(t, connectedCount, min(count, int(capacityBytes/8/size)))
			require.Zero(t, b.getUsedBytes())
			require.Zero(t, b.writes.activeBytes)
		})
	}
}

func TestStalledSmallUploadsLeaveRoomForOtherWrites(t *testing.T) {
	for size, expectedCount := range map[int64]int{2: 400, transport.SmallChunkBytes: 200} {
		synctest.Test(t, func(t *testing.T) {
			b := NewBudget(capacityBytes, "")
			for range 5000 {
				beginWrite(t, b, size, 1)
			}
			require.GreaterOrEqual(t, len(fillClass(t, b, ClassWrite, 1)), expectedCount)
		})
	}
}
