package peer

import (
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runCallers makes b.N calls from callerCount goroutines, and reports the CPU
// time of both ends per call.
func runCallers(b *testing.B, callerCount int, roundTrip func() error) {
	b.ReportAllocs()
	b.ResetTimer()
	started := getProcessCPUTime(b)
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for index := caller; index < b.N; index += callerCount {
				if err := roundTrip(); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
	b.ReportMetric(float64(getProcessCPUTime(b)-started)/float64(b.N), "cpu-ns/op")
}

func startDirectClient(b *testing.B) replica.Replica {
	_, address := startServer(b, newOptions(1, ""), &stubReplica{})
	client := startNode(b, newOptions(0, address))
	client.waitUntilConnected(b, true)
	return replica.NewClient(client.GetTransport(1))
}

// BenchmarkQuery sends 8 keys, about 500 bytes.
func BenchmarkQuery(b *testing.B) {
	request := &replica.QueryRequest{}
	for index := range 8 {
		request.Keys = append(request.Keys, record.KeyVersion{Key: fmt.Sprintf("obucket/plate-0001.zarr/A/1/0/0/0/0/12/%06d", index)})
	}
	for _, callerCount := range []int{1, 32} {
		b.Run(fmt.Sprintf("callers=%d", callerCount), func(b *testing.B) {
			client := startDirectClient(b)
			runCallers(b, callerCount, func() error {
				_, err := client.Query(b.Context(), request)
				return err
			})
		})
	}
}

// BenchmarkRawTCP is the floor for BenchmarkQuery: the same bytes with no TLS,
// encoding or multiplexing.
func BenchmarkRawTCP(b *testing.B) {
	const requestSize, replySize = 500, 36
	listener := openListener(b)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(b, err)
	go func() {
		defer server.Close()
		for buffer := make([]byte, requestSize); ; {
			if _, err := io.ReadFull(server, buffer); err != nil {
				return
			}
			_, _ = server.Write(buffer[:replySize])
		}
	}()
	buffer := make([]byte, requestSize)
	runCallers(b, 1, func() error {
		_, _ = client.Write(buffer)
		_, err := io.ReadFull(client, buffer[:replySize])
		return err
	})
}

func BenchmarkWrite(b *testing.B) {
	for _, size := range []int{4 << 10, 256 << 10, 1 << 20} {
		b.Run(fmt.Sprintf("%dKiB", size>>10), func(b *testing.B) {
			client, request := startDirectClient(b), &replica.WriteBlobRequest{Data: testContent[:size]}
			b.SetBytes(int64(size))
			runCallers(b, 16, func() error {
				_, err := client.WriteBlob(b.Context(), request)
				return err
			})
		})
	}
}
