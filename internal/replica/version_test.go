package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/wire"
)

func TestSelectVersionReturnsHighestCommonVersion(t *testing.T) {
	var ranges []VersionRange
	for first := 1; first <= 4; first++ {
		for last := 1; last <= 4; last++ {
			ranges = append(ranges, VersionRange{first, last})
		}
	}
	for _, own := range ranges {
		for _, other := range ranges {
			expected := 4
			for expected > 0 && (!own.Contains(expected) || !other.Contains(expected)) {
				expected--
			}
			version, found := own.SelectVersion(other)
			require.Equal(t, expected > 0, found, "%v and %v", own, other)
			require.True(t, !found || version == expected, "%v and %v: got %d", own, other, version)
		}
	}
}

func TestRequestInUnsupportedVersionNeverReachesTarget(t *testing.T) {
	for _, version := range []byte{MinProtocolVersion - 1, ProtocolVersion + 1} {
		target, _ := newRecorder()
		client := NewClient(transportFunc(func(Lane, []byte) ([]byte, error) {
			request := wire.Append([]byte{methodQuery, version}, &QueryRequest{})
			return slices.Concat(Serve(t.Context(), target, request)...), nil
		}))
		_, err := client.Query(t.Context(), &QueryRequest{})
		require.ErrorIs(t, err, errUnsupportedVersion)
		require.Nil(t, target.request)
	}
}

// negotiatingTransport has the lowest version until its first call has connected.
type negotiatingTransport struct {
	transportFunc
	version int
}

func (n *negotiatingTransport) GetProtocolVersion() int { return n.version }

func TestFirstStatusOfAConnectionHasAllFields(t *testing.T) {
	target, _ := newRecorder()
	transport := &negotiatingTransport{version: MinProtocolVersion}
	transport.transportFunc = func(_ Lane, request []byte) ([]byte, error) {
		transport.version = ProtocolVersion
		return slices.Concat(Serve(t.Context(), target, request)...), nil
	}
	status, err := NewClient(transport).GetStatus(t.Context(), &StatusRequest{})
	require.NoError(t, err)
	require.Equal(t, target.reply, status)
}

func TestChecksumsReachOnlyVersion5(t *testing.T) {
	encode := func(version int, checksums []byte) []byte {
		return slices.Concat(wire.Version(version).EncodeBuffers(nil, &Item{Body: []byte("body"), Checksums: checksums})...)
	}
	require.Equal(t, encode(Version5-1, nil), encode(Version5-1, []byte("CRC!")))
	require.Contains(t, string(encode(Version5, []byte("CRC!"))), "CRC!")
}
