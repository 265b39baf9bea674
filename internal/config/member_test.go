package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddedMemberSharesNoDirectoryWithANodeOnItsHost(t *testing.T) {
	source := getDefaults()
	source.Name, source.Storage.DataDirectory, source.Storage.BodyDirectories = "a", "/var/lib/plenum/data", []string{"/srv/plenum/disk-0"}
	for host, expected := range map[string]Storage{"10.0.0.2": source.Storage, "10.0.0.1": getDefaults().Storage, "127.0.0.1": getDefaults().Storage} {
		derived := source.DeriveMember(Member{Name: "b", Host: host, Port: 9001}, 1, "id", map[string]string{"a": "10.0.0.1:9100"})
		require.Equal(t, expected, derived.Storage, host)
	}
}
