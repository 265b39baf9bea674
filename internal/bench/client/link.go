package client

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"
)

// linkBufferSize is the most that a slow link transfers at once. Its socket buffers have twice that size, or the kernel
// would take megabytes from the server at full speed.
const linkBufferSize = 32 << 10

// slowLink is a connection with a limited rate in each direction.
type slowLink struct {
	net.Conn
	readLimiter, writeLimiter *rate.Limiter
}

// dialLink returns a TCP connection that is limited to bytesPerSecond, unless that is 0.
func dialLink(ctx context.Context, address string, bytesPerSecond int64) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil || bytesPerSecond == 0 {
		return socket, err
	}
	tcp := socket.(*net.TCPConn)
	if err := errors.Join(tcp.SetReadBuffer(2*linkBufferSize), tcp.SetWriteBuffer(2*linkBufferSize)); err != nil {
		_ = socket.Close()
		return nil, err
	}
	limit := rate.Limit(bytesPerSecond)
	return &slowLink{socket, rate.NewLimiter(limit, linkBufferSize), rate.NewLimiter(limit, linkBufferSize)}, nil
}

func waitForBytes(limiter *rate.Limiter, count int) {
	time.Sleep(limiter.ReserveN(time.Now(), count).Delay())
}

func (link *slowLink) Read(buffer []byte) (int, error) {
	count, err := link.Conn.Read(buffer[:min(len(buffer), linkBufferSize)])
	waitForBytes(link.readLimiter, count)
	return count, err
}

func (link *slowLink) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		count := min(len(data)-total, linkBufferSize)
		waitForBytes(link.writeLimiter, count)
		count, err = link.Conn.Write(data[total : total+count])
		total += count
	}
	return total, err
}
