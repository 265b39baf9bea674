package gatewayprotocol_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/gatewayprotocol"
)

func TestUnreleasedWriteIsResentAsNew(t *testing.T) {
	var write gatewayprotocol.Write
	for range 2 {
		require.True(t, write.MayResend())
		require.Empty(t, write.BeginAttempt())
	}
	require.False(t, write.IsReleased())
	require.True(t, write.MayForward(http.StatusForbidden))
}

func TestReleasedWriteIsResentWithItsLastToken(t *testing.T) {
	var write gatewayprotocol.Write
	write.BeginAttempt()
	write.RecordRelease("first")
	write.RecordRelease("second")
	require.True(t, write.MayForward(http.StatusForbidden), "the node knows the outcome of its own attempt")
	for range 2 {
		require.True(t, write.MayResend())
		require.Equal(t, "second", write.BeginAttempt())
	}
	require.True(t, write.MayForward(http.StatusNoContent))
	require.True(t, write.MayForward(http.StatusServiceUnavailable))
	require.False(t, write.MayForward(http.StatusForbidden))
}

func TestFinalOfferEndsTheAttempts(t *testing.T) {
	var write gatewayprotocol.Write
	write.RecordRelease(gatewayprotocol.FinalOffer)
	write.RecordRelease("token")
	require.True(t, write.IsReleased())
	require.False(t, write.MayResend())
}
