package admin

import (
	"context"
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/repair"
	"plenum/internal/replica"
)

func TestStatusNamesBucketsAndKeysOnlyWithTheToken(t *testing.T) {
	t.Parallel()
	report, err := json.Marshal(repair.Report{
		CatchUp: &repair.Progress{}, CollectionBlocker: `The last attempt failed: read key "private/2": EIO`,
		Stalls: []repair.Stall{
			{Job: "expiry", Cause: `The expired key "a\"private/1" in bucket private-study remains: damage.`},
			{Job: "bucket usage count", Cause: "A read has not returned."},
		},
	})
	require.NoError(t, err)
	m := newTestMonitor(nil)
	m.members[0].getStatus = func(context.Context, *replica.StatusRequest) (*replica.StatusReply, error) {
		return &replica.StatusReply{Reason: `the entry of key "private/3" is corrupt`, Report: report}, nil
	}
	server := startServerWithMonitor(t, Options{}, func(*testServer) *monitor { return m })
	for _, path := range []string{"/", "/v1/status"} {
		fetchBody := func(token string) string {
			response, err := newHTTPClient(t).Get("http://admin:" + token + "@" + server.Addr().String() + path)
			require.NoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			return string(body)
		}
		require.NotContains(t, fetchBody(""), "private", path)
		require.Contains(t, fetchBody(""), "no progress in bucket usage count", path)
		require.Contains(t, fetchBody(testToken), "private-study", path)
	}
}
