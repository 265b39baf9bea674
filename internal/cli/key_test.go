package cli

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
)

func TestKeyCreateNamesLikelyMistakesAndEnablesAvailableMode(t *testing.T) {
	cluster := createDevCluster(t, 1)
	cluster.start()
	cluster.waitForOutput(". '" + cluster.directory + "/env'")
	_, err := cluster.newClient().CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("tiles")})
	require.NoError(t, err)
	runKeyCommand := func(arguments ...string) string {
		output, err := runCommand(slices.Concat([]string{"key"}, arguments, []string{"--config", cluster.getConfigPath(0)})...)
		require.NoError(t, err)
		return output
	}

	var key admin.AccessKey
	output := runKeyCommand("create", "viewer", "--read", "tiles,*", "--allow-available", "--json")
	require.NoError(t, json.Unmarshal([]byte(output), &key))
	require.Empty(t, key.Warnings)
	var keys []admin.AccessKey
	require.NoError(t, json.Unmarshal([]byte(runKeyCommand("list", "--json")), &keys))
	require.True(t, keys[0].AllowAvailable)
	require.Equal(t, "quorum", keys[0].Consistency)

	output = runKeyCommand("create", "viewer", "--read", "tlies")
	require.Contains(t, output, `Warning: bucket "tlies" does not exist`)
	require.Contains(t, output, "Warning: key "+key.ID+` is also named "viewer"`)
	require.Contains(t, output, "export AWS_SECRET_ACCESS_KEY=")
}

func TestKeyCreateParsesRightsAndExpiry(t *testing.T) {
	cluster := createDevCluster(t, 1)
	cluster.start()
	cluster.waitForOutput(". '" + cluster.directory + "/env'")
	runKeyCommand := func(arguments ...string) (string, error) {
		return runCommand(slices.Concat([]string{"key"}, arguments, []string{"--config", cluster.getConfigPath(0)})...)
	}
	output, err := runKeyCommand("create", "rig", "--allow", "put,get:tiles/a,b: c", "--allow", "list:tiles/a,b: c", "--allow", "delete:*/tmp/",
		"--allow", "list,get:scans", "--expires", "2d")
	require.NoError(t, err)
	require.Contains(t, output, `prefix "a,b: c" does not end with a slash`)
	output, err = runKeyCommand("list", "--json")
	require.NoError(t, err)
	var keys []admin.AccessKey
	require.NoError(t, json.Unmarshal([]byte(output), &keys))
	require.Equal(t, []string{"delete:*/tmp/", "get,list,put:tiles/a,b: c"}, keys[0].Allow)
	require.Equal(t, []string{"scans"}, keys[0].Read)
	require.WithinDuration(t, time.Now().Add(48*time.Hour), keys[0].Expires, 10*time.Minute)
	output, err = runKeyCommand("list")
	require.NoError(t, err)
	require.Contains(t, output, `delete:*/tmp/ "get,list,put:tiles/a,b: c"`)

	for _, test := range [][]string{
		{"expected ACTIONS:BUCKET[/PREFIX]", "--allow", "tiles"},
		{"with actions from get,list,put,delete", "--allow", "write:tiles"},
		{"a prefix has no wildcard", "--allow", "get:tiles/run-1/*"},
		{`bucket name "Tiles"`, "--allow", "get:Tiles/run-1/"},
		{"expected a positive duration", "--read", "tiles", "--expires", "0s"},
		{"duration in ms, s, m, h or d", "--read", "tiles", "--expires", "30"},
	} {
		_, err := runKeyCommand(append([]string{"create", "rig"}, test[1:]...)...)
		require.ErrorContains(t, err, test[0])
	}
}

func TestKeysAreListedAndRevokedByName(t *testing.T) {
	cluster := createDevCluster(t, 1)
	cluster.start()
	runKeyCommand := func(arguments ...string) (string, error) {
		return runCommand(slices.Concat([]string{"key"}, arguments, []string{"--config", cluster.getConfigPath(0)})...)
	}
	listKeys := func(arguments ...string) (names, ids []string) {
		output, err := runKeyCommand(append([]string{"list", "--json"}, arguments...)...)
		require.NoError(t, err)
		var keys []admin.AccessKey
		require.NoError(t, json.Unmarshal([]byte(output), &keys))
		for _, key := range keys {
			names, ids = append(names, key.Name), append(ids, key.ID)
		}
		return names, ids
	}
	for _, key := range [][2]string{{"viewer", "get:*"}, {"rig-3", "put:tiles/3/"}, {"rig-1", "put:scans"}, {"viewer", "get,list:tiles"}, {"rig-2", "put:tiles2"}} {
		_, err := runKeyCommand("create", key[0], "--allow", key[1])
		require.NoError(t, err)
	}
	names, ids := listKeys()
	require.Equal(t, []string{"rig-1", "rig-2", "rig-3", "viewer", "viewer"}, names)
	names, _ = listKeys("--bucket", "tiles")
	require.Equal(t, []string{"rig-3", "viewer", "viewer"}, names)
	names, _ = listKeys("RIG-")
	require.Equal(t, []string{"rig-1", "rig-2", "rig-3"}, names)

	output, err := runKeyCommand("revoke", "rig-2")
	require.NoError(t, err)
	require.Equal(t, "Revoked "+ids[1]+"\n", output)
	_, err = runKeyCommand("revoke", "viewer")
	require.ErrorContains(t, err, `2 access keys are named "viewer", and none was revoked`)
	_, err = runKeyCommand("revoke", "rig")
	require.ErrorContains(t, err, `the ID or name "rig" does not exist`)
	_, err = runKeyCommand("revoke", ids[3])
	require.NoError(t, err)
	_, remainingIDs := listKeys()
	require.Equal(t, []string{ids[0], ids[2], ids[4]}, remainingIDs)
}

func TestUnknownSubcommandIsNamedBeforeItsFlags(t *testing.T) {
	for expected, arguments := range map[string][]string{
		`unknown command "delete" for "plenum key"; see plenum key --help`: {"key", "delete", "rig", "--config", "absent.toml"},
		`unknown command "stats" for "plenum"`:                             {"stats", "--config", "absent.toml"},
		`unknown command "scans" for "plenum bench"`:                       {"bench", "scans", "--size", "1"},
		`unknown flag: --confg`:                                            {"key", "list", "--confg", "absent.toml"},
	} {
		_, err := runCommand(arguments...)
		require.ErrorContains(t, err, expected)
	}
}
