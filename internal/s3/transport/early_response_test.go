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

func TestEarlyResponseStartsLaterForAClientThatRetriesNoAbortedBody(t *testing.T) {
	for userAgent, expected := range map[string]string{
		"MinIO (linux; amd64) minio-go/v7.0.90 mc/DEVELOPMENT.GOGET": "50s:headers",
		"aws-sdk-go-v2/1.49.0 ua/2.1 os/linux":                       "50s:headers",
		"aws-sdk-go/1.44.298 (go1.23.4; linux; amd64)":               "3s:headers",
	} {
		synctest.Test(t, func(t *testing.T) {
			recorder := &earlyRecorder{startTime: time.Now()}
			request := &Request{call: &call{protocol: recorder}}
			request.Headers = sigv4.Fields{{Name: "user-agent", Value: userAgent}}
			request.KeepClientWaiting(nil, []byte("prefix"))
			time.Sleep(time.Minute + time.Second)
			request.call.stopEarlyResponse()
			require.Equal(t, expected, recorder.writes[0], userAgent)
		})
	}
}
