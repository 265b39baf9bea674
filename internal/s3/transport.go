package s3

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/sigv4"
)

// transport is the only user of the HTTP server library.
type transport struct {
	server          *Server
	http            http.Server
	exchanges       sync.Pool
	connectionCount atomic.Int64
}

type connectionLimitKey struct{}

func newTransport(s *Server) *transport {
	t := &transport{server: s}
	t.exchanges.New = func() any { return new(exchange) }
	t.http = http.Server{
		Handler: t, MaxHeaderBytes: maxHeaderBytes, DisableGeneralOptionsHandler: true,
		ReadHeaderTimeout: s.options.HeaderTimeout, IdleTimeout: s.options.IdleTimeout,
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, connectionLimitKey{}, t.connectionCount.Add(1) > int64(s.options.MaxConnections))
		},
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				t.connectionCount.Add(-1)
			}
		},
	}
	return t
}

func (t *transport) serve(listener net.Listener) error {
	if err := t.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (t *transport) shutdown(ctx context.Context) error {
	defer t.http.Close()
	return t.http.Shutdown(ctx)
}

// ServeHTTP implements http.Handler.
func (t *transport) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	x := t.exchanges.Get().(*exchange)
	x.reset(t.server)
	defer t.exchanges.Put(x)
	defer x.release()

	controller, timeout := http.NewResponseController(writer), t.server.options.TransferTimeout
	x.Method, x.target = request.Method, request.RequestURI
	x.exceedsConnectionLimit = request.Context().Value(connectionLimitKey{}).(bool)
	x.Headers = append(x.Headers, sigv4.Field{Name: "host", Value: request.Host})
	for _, encoding := range request.TransferEncoding {
		x.Headers = append(x.Headers, sigv4.Field{Name: "transfer-encoding", Value: encoding})
	}
	for name, values := range request.Header {
		for _, value := range values {
			x.Headers = append(x.Headers, sigv4.Field{Name: strings.ToLower(name), Value: value})
		}
	}
	if request.ContentLength != 0 {
		_ = controller.SetReadDeadline(time.Now().Add(timeout))
		x.requestBody = &progressReader{source: request.Body, setDeadline: controller.SetReadDeadline, timeout: timeout}
	} else {
		x.requestBody = http.NoBody
		if x.Headers.Has("expect") {
			// botocore misreads the next response unless it gets this one.
			writer.WriteHeader(http.StatusContinue)
		}
	}

	t.server.handleRequest(x)

	headers := writer.Header()
	for _, header := range x.responseHeaders {
		headers[header.Name] = []string{header.Value}
	}
	headers["Content-Length"] = []string{strconv.FormatInt(x.contentLength, 10)}
	if x.closeConnection {
		headers["Connection"] = []string{"close"}
	}
	_ = controller.SetWriteDeadline(time.Now().Add(timeout))
	writer.WriteHeader(x.status)
	if len(x.body) == 0 {
		return
	}
	err := x.writeBody(func(chunk []byte) error {
		_ = controller.SetWriteDeadline(time.Now().Add(timeout))
		_, err := writer.Write(chunk)
		return err
	})
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}
