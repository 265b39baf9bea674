package transport

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/sigv4"
)

// earlyRecorder is a protocol that records the writes of an early response, with their times.
type earlyRecorder struct {
	protocol
	startTime time.Time
	writes    []string
}

func (*earlyRecorder) allowsUnknownLength() bool       { return true }
func (r *earlyRecorder) sendEarlyHeaders(sigv4.Fields) { _ = r.sendEarlyData([]byte("headers")) }

func (r *earlyRecorder) sendEarlyData(data []byte) error {
	r.writes = append(r.writes, fmt.Sprintf("%v:%s", time.Since(r.startTime), data))
	return nil
}

func TestEarlyResponseIsNeverSilentForOverThreeSeconds(t *testing.T) {
	for duration, expected := range map[time.Duration][]string{
		2 * time.Second:  nil,
		10 * time.Second: {"3s:headers", "3s:prefix", "6s: ", "9s: ", "10s:result"},
	} {
		synctest.Test(t, func(t *testing.T) {
			recorder := &earlyRecorder{startTime: time.Now()}
			c := &call{protocol: recorder, response: Response{Status: http.StatusOK, Chunk: []byte("prefixresult")}}
			for range 2 {
				(&Request{call: c}).KeepClientWaiting(nil, []byte("prefix"))
			}
			time.Sleep(duration)
			if c.stopEarlyResponse(); c.early != nil {
				require.NoError(t, c.sendEarlyResult())
			}
			time.Sleep(time.Minute)
			require.Equal(t, expected, recorder.writes)
		})
	}
}
