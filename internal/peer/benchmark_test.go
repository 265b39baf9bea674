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
	"golang.org/x/sync/errgroup"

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

// startRawClient returns a function that sends requestSize bytes over plain TCP and reads a short reply.
func startRawClient(b *testing.B, requestSize int) func(request []byte) error {
	const replySize = 36
	listener := openListener(b)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	b.Cleanup(func() { _ = client.Close() })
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
	reply := make([]byte, replySize)
	return func(request []byte) error {
		_, _ = client.Write(request)
		_, err := io.ReadFull(client, reply)
		return err
	}
}

// BenchmarkRawTCP is the floor for BenchmarkQuery: the same bytes with no TLS,
// encoding or multiplexing.
func BenchmarkRawTCP(b *testing.B) {
	request := make([]byte, 500)
	send := startRawClient(b, len(request))
	runCallers(b, 1, func() error { return send(request) })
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

// The fan-out benchmarks send a tile of the lab's mean size to the other members of a cluster of seven.
const fanOutCount, fanOutSize = 6, 333_000

// runFanOut calls each of sends concurrently with one tile, for one tile after another.
func runFanOut(b *testing.B, sends []func(tile []byte) error) {
	b.SetBytes(fanOutSize)
	offset := 0
	runCallers(b, 1, func() error {
		offset = (offset + fanOutSize) % (len(testContent) - fanOutSize)
		var group errgroup.Group
		for _, send := range sends {
			group.Go(func() error { return send(testContent[offset:][:fanOutSize]) })
		}
		return group.Wait()
	})
}

func BenchmarkFanOut(b *testing.B) {
	options := newOptions(0, "")
	options.Names, options.Addresses = []string{"a", "b", "c", "d", "e", "f", "g"}, make([]string, fanOutCount+1)
	for member := 1; member <= fanOutCount; member++ {
		serverOptions := options
		serverOptions.Self = member
		_, options.Addresses[member] = startServer(b, serverOptions, &stubReplica{})
	}
	node := startNode(b, options)
	var sends []func([]byte) error
	for member := 1; member <= fanOutCount; member++ {
		waitUntil(b, func() bool { return node.GetStats()[member].Connected })
		client := replica.NewClient(node.GetTransport(member))
		sends = append(sends, func(tile []byte) error {
			_, err := client.WriteBlob(b.Context(), &replica.WriteBlobRequest{Data: tile})
			return err
		})
	}
	runFanOut(b, sends)
}

// BenchmarkRawFanOut is the floor for BenchmarkFanOut, without encryption.
func BenchmarkRawFanOut(b *testing.B) {
	var sends []func([]byte) error
	for range fanOutCount {
		sends = append(sends, startRawClient(b, fanOutSize))
	}
	runFanOut(b, sends)
}
