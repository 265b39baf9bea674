package cli

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// XML 1.0 cannot carry this key, so a DeleteObjects request names another.
func TestUndeleteBringsBackAKeyWithAControlCharacter(t *testing.T) {
	const key = "run/\x01"
	n := startVersionedTarget(t)
	n.putText(key, "tile")
	n.requireSuccess(n.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("tiles"), Key: new(key)}))

	output, err := runCommand("undelete", "tiles/run/", "--endpoint", n.endpoint, "--since", "1h")
	require.NoError(t, err, output)
	require.Contains(t, output, "Objects brought back: 1 ")
	_, err = n.client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("tiles"), Key: new(key)})
	require.NoError(t, err)
}
