package s3

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/gatewayprotocol"
)

func TestTokenBindingKeepsItsFieldsApart(t *testing.T) {
	signer, err := newTokenSigner(nil)
	require.NoError(t, err)
	token := signer.signToken([]string{"a", "bc"}, new(resumeState))
	require.True(t, signer.verifyToken(token, []string{"a", "bc"}, new(resumeState)))
	for _, binding := range [][]string{{"ab", "c"}, {"abc"}, {"a", "bc", ""}, nil} {
		require.False(t, signer.verifyToken(token, binding, new(resumeState)), binding)
	}
}

func FuzzResumeHeader(f *testing.F) {
	signer, err := newTokenSigner([]string{"secret"})
	require.NoError(f, err)
	expected := resumeState{selected: catalog.Range{Offset: 5, Length: 7}, startTime: 1, deadline: 2}
	f.Add(gatewayprotocol.FormatResume(signer.signToken(nil, &expected), 3))
	f.Add("AA 9223372036854775808")
	f.Fuzz(func(t *testing.T, value string) {
		token, skippedBytes, err := gatewayprotocol.ParseResume(value)
		require.GreaterOrEqual(t, skippedBytes, int64(0))
		var actual resumeState
		if err == nil && signer.verifyToken(token, nil, &actual) {
			require.Equal(t, expected, actual)
		}
	})
}

func BenchmarkSignToken(b *testing.B) {
	signer, err := newTokenSigner(nil)
	require.NoError(b, err)
	binding := []string{gatewayprotocol.ResumeHeader, "GET", "", "/tiles/acquisition.zarr/0/0/12/34/56", string(make([]byte, 220))}
	for b.Loop() {
		signer.signToken(binding, new(resumeState))
	}
}
