package admission

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"plenum/internal/s3/transport"
)

const capacityBytes = 256 << 20

func (b *Budget) getUsedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return capacityBytes - b.freeBytes
}

// fillClass reserves size bytes until the class refuses.
func fillClass(t *testing.T, b *Budget, class Class, size int64) (held []*Reservation) {
	for {
		r := new(b.NewReservation(0))
		if err := r.Reserve(t.Context(), class, size); err != nil {
			require.ErrorIs(t, err, ErrOverloaded)
			return held
		}
		held = append(held, r)
	}
}

func TestFullClassesLeaveRoomForEachOtherWithinTheCapacity(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			b := NewBudget(capacityBytes, "")
			for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(int(classSmallBuffer)) {
				count := 0
				if class := Class(index); b.getWindow(class) != nil {
					continue
				} else if class < classPacedDownload {
					count = len(fillClass(t, b, class, 64<<10))
				} else {
					for new(b.NewReservation(0)).moveToPaced(class, 64<<10) {
						count++
					}
				}
				require.Greater(t, count, 2, "class %d", index)
			}
			require.Less(t, b.getUsedBytes(), int64(capacityBytes))
		})
	}
}

func TestWaitersAreAdmittedInOrderOrLeaveNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, queuedBytes = 7 << 20, 1000
		b := NewBudget(capacityBytes, "")
		held := fillClass(t, b, ClassWrite, size)
		abandoned, disconnect := context.WithCancel(t.Context())
		var waiters sync.WaitGroup
		errs, durations := make([]error, 3), make([]time.Duration, 3)
		for index, ctx := range []context.Context{abandoned, t.Context(), t.Context()} {
			r := new(b.NewReservation(queuedBytes))
			held = append(held, r)
			waiters.Go(func() {
				start := time.Now()
				errs[index] = r.Reserve(ctx, ClassWrite, size)
				durations[index] = time.Since(start)
			})
			synctest.Wait()
		}
		require.EqualValues(t, (len(held)-3)*size+3*queuedBytes, b.getUsedBytes())
		disconnect()
		time.Sleep(time.Millisecond)
		held[0].Release()
		waiters.Wait()
		require.ErrorIs(t, errs[0], ErrOverloaded)
		require.NoError(t, errs[1])
		require.ErrorIs(t, errs[2], ErrOverloaded)
		require.Equal(t, []time.Duration{0, time.Millisecond, time.Second}, durations)
		for _, r := range held {
			r.Release()
		}
		require.Zero(t, b.getUsedBytes())
	})
}

func TestQueuedBodiesStayWithinTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(capacityBytes, "")
		fillClass(t, b, ClassWrite, 1<<20)
		var waiters sync.WaitGroup
		for range 1000 {
			waiters.Go(func() {
				assert.ErrorIs(t, new(b.NewReservation(1<<20)).Reserve(t.Context(), ClassWrite, 1<<20), ErrOverloaded)
			})
		}
		synctest.Wait()
		require.Less(t, b.getUsedBytes(), int64(capacityBytes))
		waiters.Wait()
	})
}

func makeContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestStalledUploadsHoldABoundedShareAndSmallBuffers(t *testing.T) {
	for name, segmentBytes := range map[string]int64{"one segment": 4 << 20, "several segments": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				const uploadCount, sentBytes = 100, 1<<20 + 5
				b, content := NewBudget(capacityBytes, directory), makeContent(2<<20+7)
				defer b.Close()
				var consumers sync.WaitGroup
				var clients []*io.PipeWriter
				for range uploadCount {
					source, client := io.Pipe()
					clients = append(clients, client)
					u := &Upload{
						Context: t.Context(), Reservation: new(b.NewReservation(0)), Source: source, Size: int64(len(content)),
						Class: ClassWrite, SegmentBytes: segmentBytes, ReservedBytes: 4 << 20,
					}
					consumers.Go(func() {
						defer u.Reservation.Release()
						actual, err := io.ReadAll(u)
						assert.NoError(t, err)
						assert.True(t, bytes.Equal(content, actual))
					})
					_, err := client.Write(content[:sentBytes])
					require.NoError(t, err)
				}
				synctest.Wait()
				require.LessOrEqual(t, b.getUsedBytes(), int64(capacityBytes/4+uploadCount*transport.SmallBufferBytes))
				require.Positive(t, b.spool.usedBytes.Load()+b.spool.endOffset)
				for _, client := range clients {
					_, err := client.Write(content[sentBytes:])
					require.NoError(t, err)
				}
				consumers.Wait()
				require.Zero(t, b.getUsedBytes())
				require.Zero(t, b.spool.usedBytes.Load())
			})
			entries, err := os.ReadDir(directory)
			require.NoError(t, err)
			require.Empty(t, entries)
		})
	}
}

func TestSpoolFailuresAreReported(t *testing.T) {
	content := makeContent(200_000)
	newUpload := func(directory string, source io.Reader) *Upload {
		b := NewBudget(1, directory)
		t.Cleanup(b.Close)
		return &Upload{
			Context: t.Context(), Reservation: new(b.NewReservation(0)), Source: source, Size: int64(len(content)),
			Class: ClassWrite, SegmentBytes: 1 << 20, ReservedBytes: 1 << 20,
		}
	}
	_, err := io.ReadAll(newUpload(t.TempDir()+"/absent", bytes.NewReader(content)))
	require.ErrorIs(t, err, ErrOverloaded)
	_, err = io.ReadAll(newUpload(t.TempDir(), bytes.NewReader(content[1:])))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	_, err = io.ReadAll(newUpload(t.TempDir(), iotest.ErrReader(os.ErrDeadlineExceeded)))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	damaged := newUpload(t.TempDir(), bytes.NewReader(content))
	_, err = damaged.Read(make([]byte, 1))
	require.NoError(t, err)
	_, err = damaged.Reservation.spooled.file.WriteAt([]byte{^content[1000]}, 1000)
	require.NoError(t, err)
	remainder, err := io.ReadAll(damaged)
	require.ErrorIs(t, err, errSpoolDamaged)
	require.Less(t, 1+len(remainder), len(content))
}

func TestSpoolNeverFillsTheDisk(t *testing.T) {
	const totalBytes, reserveBytes, freeBytes = 200 << 20, 10 << 20, 30 << 20
	b := NewBudget(1, t.TempDir())
	defer b.Close()
	var writtenBytes uint64
	b.spool.statFS = func(_ string, usage *unix.Statfs_t) error {
		*usage = unix.Statfs_t{Frsize: 1, Blocks: totalBytes, Bavail: freeBytes - writtenBytes}
		return nil
	}
	for ; writtenBytes < freeBytes; writtenBytes += 1 << 20 {
		if _, err := io.ReadAll(new(b.NewReservation(0)).SpoolResponse(make([]byte, 1<<20))); err != nil {
			require.ErrorIs(t, err, ErrOverloaded)
			break
		}
	}
	require.EqualValues(t, (freeBytes-2*reserveBytes)/2, writtenBytes)
}

func TestHungSpoolDiskBlocksABoundedNumberOfRequests(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, resumed := NewBudget(1, directory), make(chan struct{})
		defer b.Close()
		b.spool.statFS = func(string, *unix.Statfs_t) error {
			<-resumed
			return os.ErrClosed
		}
		errs := make(chan error, 3*maxOperationCount)
		for range cap(errs) {
			go func() {
				_, err := io.ReadAll(new(b.NewReservation(0)).SpoolResponse([]byte("document")))
				errs <- err
			}()
		}
		time.Sleep(operationTimeout + 1)
		require.Len(t, errs, 2*maxOperationCount)
		require.ErrorIs(t, <-errs, ErrOverloaded)
		close(resumed)
	})
}
