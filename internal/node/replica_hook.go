//go:build testhooks

package node

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"os"

	"plenum/internal/replica"
)

// startReplicaHook serves the local store on the Unix socket PLENUM_REPLICA_SOCKET,
// if that is set: each HTTP request body is one replica request. Tests use it to
// change a running node behind the back of packages quorum and repair.
func startReplicaHook(local replica.Replica) (stop func(), err error) {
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
		if data, err := io.ReadAll(request.Body); err == nil {
			_, _ = writer.Write(bytes.Join(replica.Serve(request.Context(), local, data), nil))
		}
	})}
	go func() { _ = server.Serve(listener) }()
	return func() { _ = server.Close() }, nil
}
