package s3_test

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

// listAll pages through one listing operation with encoding-type=url, and
// returns its keys and common prefixes.
func (e *endpoint) listAll(operation, prefix, delimiter string, pageSize int32) (names []string) {
	decode := func(text *string) string {
		decoded, err := url.PathUnescape(aws.ToString(text))
		require.NoError(e.t, err)
		return decoded
	}
	var marker *string
	for isTruncated := true; isTruncated; {
		var objects []types.Object
		var prefixes []types.CommonPrefix
		switch operation {
		case "V1":
			page, err := e.ListObjects(e.ctx, &sdk.ListObjectsInput{Bucket: bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &pageSize, EncodingType: "url", Marker: marker})
			require.NoError(e.t, err)
			objects, prefixes, isTruncated, marker = page.Contents, page.CommonPrefixes, *page.IsTruncated, new(decode(page.NextMarker))
		case "V2":
			page, err := e.ListObjectsV2(e.ctx, &sdk.ListObjectsV2Input{Bucket: bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &pageSize, EncodingType: "url", ContinuationToken: marker})
			require.NoError(e.t, err)
			objects, prefixes, isTruncated, marker = page.Contents, page.CommonPrefixes, *page.IsTruncated, page.NextContinuationToken
			require.EqualValues(e.t, len(objects)+len(prefixes), *page.KeyCount)
		case "versions":
			page, err := e.ListObjectVersions(e.ctx, &sdk.ListObjectVersionsInput{Bucket: bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &pageSize, EncodingType: "url", KeyMarker: marker})
			require.NoError(e.t, err)
			prefixes, isTruncated, marker = page.CommonPrefixes, *page.IsTruncated, new(decode(page.NextKeyMarker))
			for _, version := range page.Versions {
				require.Equal(e.t, "null", *version.VersionId)
				objects = append(objects, types.Object{Key: version.Key})
			}
		}
		start := len(names)
		for _, object := range objects {
			names = append(names, decode(object.Key))
		}
		require.True(e.t, slices.IsSorted(names))
		for _, commonPrefix := range prefixes {
			names = append(names, decode(commonPrefix.Prefix))
		}
		slices.Sort(names[start:])
		require.LessOrEqual(e.t, len(names)-start, int(pageSize))
	}
	return names
}

func TestAwkwardKeysRoundTripAndListInByteOrder(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		keys := []string{
			"a", "a/", "a/b", "a//b", "a-b", "a0", "../x", "./x", "a/../b", "/", "//", "+", " ", "%", "%2F", "a?b#c", "a;b=c&d", `a\b`, "-/live",
			"<&\">'", "größe", "日本/語", "\U0001F52C", "\uFFFD", "line\r\nbreak", "\x00", "\x01", "~!*()", strings.Repeat("é", 512),
		}
		for _, key := range keys {
			e.putBytes(key, []byte(key))
		}
		for _, key := range keys {
			e.requireContent(key, []byte(key))
		}
		slices.Sort(keys)
		for _, filter := range [][2]string{{"", ""}, {"", "/"}, {"a/", "/"}, {"a", "-"}, {"", "//"}, {"absent", "/"}} {
			prefix, delimiter := filter[0], filter[1]
			var expected []string
			for _, key := range keys {
				if rest, found := strings.CutPrefix(key, prefix); found {
					if index := strings.Index(rest, delimiter); index >= 0 && delimiter != "" {
						key = prefix + rest[:index] + delimiter
					}
					expected = slices.Compact(append(expected, key))
				}
			}
			for _, operation := range []string{"V1", "V2", "versions"} {
				for _, pageSize := range []int32{1, 4, 1000} {
					require.Equal(t, expected, e.listAll(operation, prefix, delimiter, pageSize), "%s %q, page size %d", operation, filter, pageSize)
				}
			}
		}
		for _, key := range []string{"<&\">'", "line\r\nbreak"} {
			page, err := e.ListObjectsV2(e.ctx, &sdk.ListObjectsV2Input{Bucket: bucket, Prefix: &key})
			require.NoError(t, err)
			require.Equal(t, key, *page.Contents[0].Key, "without encoding-type")
		}
		require.Equal(t, "KeyTooLongError", e.sendSigned("PUT", "/tiles/"+strings.Repeat("k", 1025), "").code)
		require.Equal(t, "InvalidArgument", e.sendSigned("PUT", "/tiles/%FF", "").code)
	})
}

func TestListingParameters(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("a", nil)
	etag := e.putBytes("b c", []byte("content"))
	page, err := e.ListObjectsV2(e.ctx, &sdk.ListObjectsV2Input{Bucket: bucket, StartAfter: new("a"), FetchOwner: new(true), MaxKeys: new(int32(5000))})
	require.NoError(t, err)
	require.Equal(t, []types.Object{{
		Key: new("b c"), ETag: &etag, Size: new(int64(7)), LastModified: e.requireContent("b c", []byte("content")).LastModified, StorageClass: "STANDARD",
		Owner: &types.Owner{ID: new("plenum"), DisplayName: new("plenum")}, ChecksumAlgorithm: []types.ChecksumAlgorithm{"CRC32"}, ChecksumType: "FULL_OBJECT",
	}}, page.Contents)
	require.EqualValues(t, 1000, *page.MaxKeys)
	require.Contains(t, e.sendSigned("GET", "/tiles/?encoding-type=url&delimiter=", "").body, "<Key>b%20c</Key>")
	require.Contains(t, e.sendSigned("GET", "/tiles?list-type=2&max-keys=0", "").body, "<IsTruncated>false</IsTruncated><KeyCount>0<")
	long := strings.Repeat("a", 8000)
	for _, query := range []string{"marker=", "delimiter=", "list-type=2&start-after="} {
		require.Contains(t, e.sendSigned("GET", "/tiles?"+query+long, "").body, "<Key>b c</Key>", query)
	}
	require.Empty(t, e.sendSigned("GET", "/tiles?uploads&key-marker=a&upload-id-marker="+long, "").code)
	require.Empty(t, e.sendSigned("PUT", "/tiles", "").code, "CreateBucket on a live bucket in us-east-1")
	for _, query := range []string{"max-keys=-1", "max-keys=x", "encoding-type=hex", "list-type=3", "list-type=2&continuation-token=*"} {
		require.Equal(t, "InvalidArgument", e.sendSigned("GET", "/tiles?"+query, "").code, query)
	}
}

func TestBucketOperations(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{Region: "lab-1"})
	for _, name := range []string{"scans", "archive"} {
		_, err := e.CreateBucket(e.ctx, &sdk.CreateBucketInput{Bucket: &name, CreateBucketConfiguration: &types.CreateBucketConfiguration{LocationConstraint: "lab-1"}})
		require.NoError(t, err)
	}
	require.Equal(t, "BucketAlreadyOwnedByYou", e.sendSigned("PUT", "/scans", "").code)
	require.Equal(t, "InvalidBucketName", e.sendSigned("PUT", "/Upper", "").code)
	listBuckets := func(prefix string) (names []string) {
		for pages := sdk.NewListBucketsPaginator(e, &sdk.ListBucketsInput{MaxBuckets: new(int32(2)), Prefix: &prefix}); pages.HasMorePages(); {
			page, err := pages.NextPage(e.ctx)
			require.NoError(t, err)
			for _, listed := range page.Buckets {
				names = append(names, *listed.Name)
			}
		}
		return names
	}
	require.Equal(t, []string{"archive", "scans", "tiles"}, listBuckets(""))
	require.Equal(t, []string{"scans"}, listBuckets("s"))

	location, err := e.GetBucketLocation(e.ctx, &sdk.GetBucketLocationInput{Bucket: bucket})
	require.NoError(t, err)
	require.EqualValues(t, "lab-1", location.LocationConstraint)
	versioning, err := e.GetBucketVersioning(e.ctx, &sdk.GetBucketVersioningInput{Bucket: bucket})
	require.NoError(t, err)
	require.Empty(t, versioning.Status)
	head, err := e.HeadBucket(e.ctx, &sdk.HeadBucketInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, "lab-1", *head.BucketRegion)

	e.putBytes("key", nil)
	_, err = e.DeleteBucket(e.ctx, &sdk.DeleteBucketInput{Bucket: bucket})
	requireErrorCode(t, "BucketNotEmpty", err)
	_, err = e.DeleteBucket(e.ctx, &sdk.DeleteBucketInput{Bucket: new("scans")})
	require.NoError(t, err)
	require.Equal(t, []string{"archive", "tiles"}, listBuckets(""))
	require.Equal(t, "NoSuchBucket", e.sendSigned("GET", "/scans?location", "").code)
}

func TestVirtualHostedAddressing(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{Domain: "s3.test"})
	client := sdk.New(e.Options(), func(options *sdk.Options) {
		options.BaseEndpoint, options.UsePathStyle = new("http://s3.test:9000"), false
	})
	_, err := client.PutObject(e.ctx, &sdk.PutObjectInput{Bucket: bucket, Key: new("-/live"), Body: strings.NewReader("content")})
	require.NoError(t, err)
	e.requireContent("-/live", []byte("content"))
	page, err := client.ListObjectsV2(e.ctx, &sdk.ListObjectsV2Input{Bucket: bucket})
	require.NoError(t, err)
	require.Len(t, page.Contents, 1)
	buckets, err := client.ListBuckets(e.ctx, &sdk.ListBucketsInput{})
	require.NoError(t, err)
	require.Len(t, buckets.Buckets, 1)
}
