package transport

import "time"

// GetArrivalTime returns when the kernel received the request, which a busy process reads much later. It takes a system
// call. With HTTP/2 or a pipelined request, it can be as late as the start of the handler.
func (r *Request) GetArrivalTime() time.Time {
	sinceReceive, _ := r.call.socket.getIdleDurations()
	return time.Now().Add(-max(sinceReceive, time.Since(r.call.startTime)))
}
