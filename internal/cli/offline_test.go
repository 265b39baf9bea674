package cli

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// putTile creates the bucket tiles, and in it an object with the tag stain=DAPI.
func putTile(t *testing.T, client *s3.Client, key string) {
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("tiles")})
	require.NoError(t, err)
	_, err = client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: new("tiles"), Key: &key, Body: strings.NewReader("tile"), Tagging: new("stain=DAPI"),
	})
	require.NoError(t, err)
}

func readLines(t *testing.T, path string) []string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return strings.Split(strings.TrimSpace(string(text)), "\n")
}

func TestExportKeepsTagsAndSettingsAndNamesWhatItLeavesOut(t *testing.T) {
	cluster := createDevCluster(t, 1)
	cluster.start()
	client, ctx, bucket := cluster.newClient(), t.Context(), new("tiles")
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	for _, key := range []string{"a", "b", "c", "d"} {
		putTile(t, client, key)
	}
	for _, key := range []string{"b", "d"} {
		tagging := &types.Tagging{TagSet: []types.Tag{{Key: new("review"), Value: new("done")}}}
		requireSuccess(client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: bucket, Key: &key, Tagging: tagging}))
	}
	requireSuccess(client.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: bucket, Key: new("c")}))
	putTile(t, client, "d")
	requireSuccess(client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("e")}))
	requireSuccess(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("empty")}))
	requireSuccess(client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{
			{ID: new("old"), Status: types.ExpirationStatusEnabled, Expiration: &types.LifecycleExpiration{Days: new(int32(9))}},
		}},
	}))
	rules := []types.CORSRule{{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"GET"}}}
	requireSuccess(client.PutBucketCors(ctx, &s3.PutBucketCorsInput{
		Bucket: bucket, CORSConfiguration: &types.CORSConfiguration{CORSRules: rules},
	}))
	requireSuccess(client.PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{Bucket: bucket, Policy: new(`{"Statement": [
		{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::tiles/*"}]}`)}))
	cluster.stop()

	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	_, err := runCommand("export", directory, "--config", cluster.getConfigPath(0), "--bucket", "tiless")
	require.ErrorContains(t, err, `no bucket "tiless"`)
	output, err := runCommand("export", directory, "--config", cluster.getConfigPath(0))
	require.NoError(t, err)
	require.Contains(t, output, "Incomplete multipart uploads left out: 1\n")

	objects := readLines(t, filepath.Join(directory, "_manifest.jsonl"))
	require.Len(t, objects, 4)
	require.Contains(t, objects[0], `"tags":{"stain":"DAPI"}`)
	require.Contains(t, objects[1], `"tags":{"review":"done"}`)
	require.NotContains(t, objects[2], `"tags"`)
	require.Contains(t, objects[3], `"tags":{"stain":"DAPI"}`)
	buckets := readLines(t, filepath.Join(directory, "_buckets.jsonl"))
	require.Len(t, buckets, 2)
	require.Contains(t, buckets[1], "s3:GetObject")
	require.Contains(t, buckets[1], `"lifecycle":[{"id":"old","prefix":"","enabled":true,"days":9}]`)
	require.Contains(t, buckets[1], `"cors":[{"AllowedOrigins":["*"],"AllowedMethods":["GET"]`)
	require.DirExists(t, filepath.Join(directory, "empty"))
}

func TestVerifyAndExportFailOnCopyThatLacksItsLastSegment(t *testing.T) {
	cluster, copied := createDevCluster(t, 1), filepath.Join(t.TempDir(), "data")
	dataDirectory := cluster.loadConfig(0).Storage.DataDirectory
	copyDirectory := func(name string) {
		require.NoError(t, os.CopyFS(filepath.Join(copied, name), os.DirFS(filepath.Join(dataDirectory, name))))
	}
	cluster.start()
	putTile(t, cluster.newClient(), "first")
	cluster.stop()
	copyDirectory(".")
	cluster.start()
	putTile(t, cluster.newClient(), "second")
	cluster.stop()
	require.NoError(t, os.RemoveAll(filepath.Join(copied, "segments")))
	copyDirectory("segments")
	require.NoError(t, os.Remove(filepath.Join(copied, "segments", "0000000002.log")))

	output, err := runCommand("verify", "--data-dir", copied)
	require.ErrorContains(t, err, "problems found: 1;")
	require.Contains(t, output, "the segments after segment 1 are missing")
	output, err = runCommand("export", t.TempDir(), "--data-dir", copied)
	require.ErrorContains(t, err, "stale or incomplete")
	require.Contains(t, output, "Objects exported: 1 ")
}

func TestVerifyAndExportFindBodyDirectories(t *testing.T) {
	cluster, directories := createDevCluster(t, 1), []string{t.TempDir(), t.TempDir()}
	settings := cluster.loadConfig(0)
	settings.Storage.BodyDirectories = directories
	require.NoError(t, settings.Write(cluster.getConfigPath(0)))
	cluster.start()
	client, body := cluster.newClient(), strings.Repeat("tile", 1<<15)
	putTile(t, client, "small")
	for index := range 8 {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: new("tiles"), Key: new(strconv.Itoa(index)), Body: strings.NewReader(body),
		})
		require.NoError(t, err)
	}
	cluster.stop()
	requireIntact := func(flags ...string) {
		output, err := runCommand(append([]string{"verify"}, flags...)...)
		require.NoError(t, err, output)
		directory := t.TempDir()
		output, err = runCommand(append([]string{"export", directory}, flags...)...)
		require.NoError(t, err, output)
		require.Contains(t, output, "Objects exported: 9 ")
		require.Equal(t, []string{body}, readLines(t, filepath.Join(directory, "tiles", "7")))
	}
	dataFlag := "--data-dir=" + settings.Storage.DataDirectory
	requireIntact("--config", cluster.getConfigPath(0))
	requireIntact(dataFlag)

	moved := filepath.Join(t.TempDir(), "moved,disk")
	require.NoError(t, os.Rename(directories[1], moved))
	requireIntact(dataFlag, "--body-dir", moved, "--body-dir", directories[0])
	output, err := runCommand("verify", "--config", cluster.getConfigPath(0))
	require.ErrorContains(t, err, "problems found")
	require.Contains(t, output, directories[1])
	_, err = runCommand("export", t.TempDir(), dataFlag)
	require.Error(t, err)
	_, err = runCommand("verify", dataFlag, "--body-dir", directories[1])
	require.ErrorContains(t, err, "--body-dir")
}
