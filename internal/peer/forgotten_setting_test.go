package peer

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValueThatHasLeftEveryHistoryStaysRetired(t *testing.T) {
	const key = "cluster.root_secret_access_key"
	startMember := func(value string, history settingHistory) *agreement {
		return newAgreement(&Options{Names: []string{"a", "b", "c"}, Settings: map[string]string{key: value}}, history)
	}
	connectPeers := func(own, other *agreement) verdict {
		own.markConnected(1, other.getFingerprints())
		own.markConnected(2, other.getFingerprints())
		return verdict(own.settings[key].verdict.Load())
	}
	current := startMember("", nil)
	for rotation := range maxHistoryLength + 2 {
		current = startMember(strconv.Itoa(rotation), current.history)
		require.Equal(t, verdictCurrent, connectPeers(current, current))
	}
	require.Equal(t, verdictRetired, connectPeers(startMember("5", current.history), current))
	require.Equal(t, verdictRetired, connectPeers(startMember("0", current.history), current))
}
