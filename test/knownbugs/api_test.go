package knownbugs_test

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/test/harness"
)

// createBucketAndKey starts a node, and returns a bucket and the request option of an access key with one right.
func createBucketAndKey(t *testing.T, right string) (harness.Bucket, func(*s3.Options)) {
	node := harness.NewCluster(t, harness.Options{Size: 1}).Nodes[0]
	bucket := node.OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	key, err := admin.NewClient(node.Config.Admin.Listen, node.Config.Cluster.AdminToken).
		CreateAccessKey(t.Context(), admin.AccessKey{Name: "rig", Allow: []string{right}})
	require.NoError(t, err)
	return bucket, func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, "")
	}
}

func TestHeadOfTheGrantedPrefixGets404(t *testing.T) {
	t.Parallel()
	bucket, withKey := createBucketAndKey(t, "get,list,put,delete:tiles/rig-3/")
	_, err := bucket.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &bucket.Name, Key: new("rig-3")}, withKey)
	require.Equal(t, http.StatusNotFound, harness.DescribeError(err).Status)
}

func TestKeyWithoutRightsSeesNoTagCount(t *testing.T) {
	t.Parallel()
	bucket, withKey := createBucketAndKey(t, "get:other")
	policy := `{"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::tiles/*"}]}`
	_, err := bucket.PutBucketPolicy(t.Context(), &s3.PutBucketPolicyInput{Bucket: &bucket.Name, Policy: &policy})
	require.NoError(t, err)
	_, err = bucket.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket.Name, Key: new("tile"), Tagging: new("stain=dapi")})
	require.NoError(t, err)
	output, err := bucket.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &bucket.Name, Key: new("tile")}, withKey)
	require.NoError(t, err)
	require.Nil(t, output.TagCount)
}
