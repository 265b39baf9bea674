package cli

import (
	"encoding/json"
	"slices"
	"testing"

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
