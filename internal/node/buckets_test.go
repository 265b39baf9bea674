package node

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
)

func TestBucketUsageNeedsTheToken(t *testing.T) {
	nodes := newCluster(t, 1)
	startNodes(nodes)
	node, client := nodes[0], nodes[0].newRootClient()
	name := new("private-study")
	// The keys of a re-created bucket have its generation.
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: name})
	require.NoError(t, err)
	_, err = client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: name})
	require.NoError(t, err)
	_, err = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: name})
	require.NoError(t, err)
	for _, key := range []string{"a", "b", "b"} {
		_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: name, Key: &key, Body: strings.NewReader("12345")})
		require.NoError(t, err)
	}
	node.putTile()
	expected := []admin.BucketUsage{{Name: *name, ObjectCount: 2, Bytes: 10}, {Name: "tiles", ObjectCount: 1, Bytes: 7}}
	status := node.waitForStatus(func(status *admin.Status) bool { return slices.Equal(expected, status.Buckets) })
	var text strings.Builder
	require.NoError(t, status.WriteText(&text))
	require.Regexp(t, `private-study +2 +10 B`, text.String())

	address := node.settings.Admin.Listen
	for path, expected := range map[string]string{
		"/": "<td>private-study</td>", "/buckets": "<td>private-study</td>", "/v1/status": `"name":"private-study"`,
		"/metrics": `plenum_bucket_bytes{bucket="private-study"} 10`,
	} {
		_, body := fetchURL(http.MethodGet, "http://admin:"+node.settings.Cluster.AdminToken+"@"+address+path)
		require.Contains(t, body, expected)
		for _, user := range []string{"", "admin:wrong@"} {
			code, body := fetchURL(http.MethodGet, "http://"+user+address+path)
			require.Equal(t, path == "/buckets", code == http.StatusUnauthorized, path)
			require.NotContains(t, body, *name)
		}
	}
}
