//go:build testhooks

package node

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"

	"plenum/internal/replica"
	"plenum/internal/store"
)

// startReplicaHook serves the local store on the Unix socket PLENUM_REPLICA_SOCKET,
// if that is set: each HTTP request body is one replica request. Tests use it to
// change a running node behind the back of packages quorum and repair. The path /scrub runs scrubStore instead.
func startReplicaHook(local *store.Store) (stop func(), err error) {
	path := os.Getenv("PLENUM_REPLICA_SOCKET")
	if path == "" {
		return func() {}, nil
	}
	_ = os.Remove(path) // A killed process leaves its socket; Listen reports any other problem.
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/scrub" {
			if damagedCount, err := scrubStore(request.Context(), local); err != nil {
				http.Error(writer, err.Error(), http.StatusInternalServerError)
			} else {
				fmt.Fprint(writer, damagedCount)
			}
		} else if data, err := io.ReadAll(request.Body); err == nil {
			_, _ = writer.Write(bytes.Join(replica.Serve(request.Context(), local, data), nil))
		}
	})}
	go func() { _ = server.Serve(listener) }()
	return func() { _ = server.Close() }, nil
}

// scrubStore verifies the whole store in one step, and returns the number of damaged records and digests that it found.
func scrubStore(ctx context.Context, local *store.Store) (damagedCount uint64, err error) {
	// A step that continues a pass of the background scrub covers only the remainder.
	for initial := local.GetMetrics(); ; {
		progress, err := local.ScrubNext(ctx, math.MaxInt64)
		if err != nil || progress.PassComplete && progress.StepBytes == progress.PassBytes {
			final := local.GetMetrics()
			return final.DamagedRecords - initial.DamagedRecords + final.CorrectedDigests - initial.CorrectedDigests, err
		}
	}
}
