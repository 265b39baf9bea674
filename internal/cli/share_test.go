package cli

import (
	"encoding/json"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
)

func TestShareIsCreatedListedAndRevokedAndItsTokenIsWrittenNowhere(t *testing.T) {
	cluster := createDevCluster(t, 1)
	cluster.start()
	cluster.waitForOutput(". '" + cluster.directory + "/env'")
	client := cluster.newClient()
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("tiles")})
	require.NoError(t, err)
	_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("tiles"), Key: new("run-1/tile")})
	require.NoError(t, err)
	runNodeCommand := func(arguments ...string) (string, error) {
		return runCommand(slices.Concat(arguments, []string{"--config", cluster.getConfigPath(0)})...)
	}
	getStatus := func(path string) int {
		response, err := http.Get("http://" + cluster.loadConfig(0).S3.Listen + path + "tile")
		require.NoError(t, err)
		response.Body.Close()
		return response.StatusCode
	}
	for expected, arguments := range map[string][]string{
		`"expires" not set`: {"tiles/run-1/"}, "positive duration": {"tiles/run-1/", "--expires", "0s"},
		`bucket "tlies" does not exist`: {"tlies/run-1/", "--expires", "1h"}, "no wildcard": {"tiles/run-*", "--expires", "1h"},
	} {
		_, err := runNodeCommand(append([]string{"share"}, arguments...)...)
		require.ErrorContains(t, err, expected)
	}

	output, err := runNodeCommand("share", "tiles/run-1", "--expires", "1h")
	require.NoError(t, err)
	require.Regexp(t, `^/-/share/[A-Z2-7]{32}/\n$`, output)
	first := strings.TrimSpace(output)
	output, err = runNodeCommand("share", "s3://tiles/run-1/", "--expires", "1h", "--name", "reviewer", "--json")
	require.NoError(t, err)
	var second admin.Share
	require.NoError(t, json.Unmarshal([]byte(output), &second))
	output, err = runNodeCommand("key", "list")
	require.NoError(t, err)
	require.Regexp(t, second.ID+` +"reviewer" .* get:tiles/run-1/\n`, output)

	for path, argument := range map[string]string{first: "https://tiles.example" + first + "tile", second.Path: second.ID} {
		require.Equal(t, http.StatusOK, getStatus(path))
		_, err = runNodeCommand("key", "revoke", argument)
		require.NoError(t, err)
		require.Equal(t, http.StatusForbidden, getStatus(path))
	}
	cluster.stop()
	var written strings.Builder
	require.NoError(t, filepath.WalkDir(cluster.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		written.Write(content)
		return err
	}))
	require.True(t, strings.Contains(written.String(), `"CreateShare"`), "the audit log lacks the share")
	for _, path := range []string{first, second.Path} {
		require.False(t, strings.Contains(written.String(), filepath.Base(path)), "a file has the token")
	}
}
