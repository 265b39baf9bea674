package s3_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

func TestObjectsOfEverySizeRoundTrip(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		for _, size := range []int{0, 1, 4096, 256 << 10, 1<<20 + 1, 9 << 20} {
			body := makeBody(size)
			etag := e.putBytes("object", body)
			require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum(body)), etag)
			require.Equal(t, etag, *e.requireContent("object", body).ETag)
			head, err := e.HeadObject(e.ctx, &sdk.HeadObjectInput{Bucket: bucket, Key: new("object")})
			require.NoError(t, err)
			require.EqualValues(t, size, *head.ContentLength)
			require.WithinDuration(t, time.Now(), *head.LastModified, time.Hour)
		}
		for range 2 {
			require.Equal(t, http.StatusNoContent, e.sendSigned("DELETE", "/tiles/object", "").status)
			e.requireAbsent("object")
		}
		require.Equal(t, http.StatusNotFound, e.sendSigned("HEAD", "/tiles/object", "").status)
		require.Equal(t, "NoSuchBucket", e.sendSigned("GET", "/other/object", "").code)
	})
}

func TestHeadersAreStoredAndOverridden(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		_, err := e.PutObject(e.ctx, &sdk.PutObjectInput{
			Bucket: bucket, Key: new("key"), Body: strings.NewReader("content"), ContentEncoding: new("gzip"),
			ContentType: new("multipart/form-data; boundary=x"), CacheControl: new("max-age=60"), ContentLanguage: new("de"),
			ContentDisposition: new("inline"), Metadata: map[string]string{"Stage": "two  spaces", "empty": ""},
			ACL: types.ObjectCannedACLPrivate, StorageClass: types.StorageClassStandard,
		})
		require.NoError(t, err)
		output := e.requireContent("key", []byte("content"))
		require.Equal(t, map[string]string{"stage": "two  spaces", "empty": ""}, output.Metadata)
		require.Equal(t, []string{"gzip", "multipart/form-data; boundary=x", "max-age=60", "de", "inline"},
			[]string{*output.ContentEncoding, *output.ContentType, *output.CacheControl, *output.ContentLanguage, *output.ContentDisposition})

		raw := e.connect()
		raw.sendHeaders(rootCredentials, "HEAD", "/tiles/key", "Connection", "close")
		require.Contains(t, raw.waitUntilClosed(), "\r\nx-amz-meta-stage: ", "boto3 exposes the case of the name")

		overridden := e.sendSigned("GET", "/tiles/key?response-content-type=text/plain&response-expires=0", "")
		require.Equal(t, []string{"text/plain"}, overridden.header["Content-Type"])
		require.Equal(t, "0", overridden.header.Get("Expires"))
		require.Equal(t, "InvalidArgument", e.sendSigned("GET", "/tiles/key?response-content-type=a%0D%0ASet-Cookie:%20b", "").code)
		require.Equal(t, "InvalidArgument", e.sendSigned("PUT", "/tiles/key?x-amz-meta-a=b%0D%0ASet-Cookie:%20c", "").code)
		require.Equal(t, "InvalidArgument", e.sendSigned("PUT", "/tiles/key?x-amz-meta-a%3Ab=c", "").code)
		require.Equal(t, "MetadataTooLarge", e.sendSigned("PUT", "/tiles/key", "", "x-amz-meta-a", strings.Repeat("v", 2048)).code)

		require.Equal(t, http.StatusOK, e.sendSigned("PUT", "/tiles/key", "<html>", "x-amz-meta-a", "1", "x-amz-meta-a", "2").status)
		plain := e.sendSigned("GET", "/tiles/key", "")
		require.Equal(t, "binary/octet-stream", plain.header.Get("Content-Type"))
		require.Equal(t, "1,2", plain.header.Get("x-amz-meta-a"))
	})
}

func TestRanges(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("digits", []byte("0123456789"))
	for _, test := range []struct {
		header             string
		status             int
		body, contentRange string
	}{
		{"bytes=2-4", 206, "234", "bytes 2-4/10"},
		{"bytes=0-0", 206, "0", "bytes 0-0/10"},
		{"bytes=7-", 206, "789", "bytes 7-9/10"},
		{"bytes=-3", 206, "789", "bytes 7-9/10"},
		{"bytes=-30", 206, "0123456789", "bytes 0-9/10"},
		{"bytes=8-99999999999999999999", 206, "89", "bytes 8-9/10"},
		{"bytes=10-", 416, "", "bytes */10"},
		{"bytes=-0", 416, "", "bytes */10"},
		{"bytes=4-2", 200, "0123456789", ""},
		{"bytes=0-1,3-4", 200, "0123456789", ""},
		{"bytes=-", 200, "0123456789", ""},
		{"lines=1-2", 200, "0123456789", ""},
	} {
		for _, method := range []string{"GET", "HEAD"} {
			actual := e.sendSigned(method, "/tiles/digits", "", "Range", test.header, "x-amz-checksum-mode", "ENABLED")
			require.Equal(t, test.status, actual.status, test.header)
			require.Equal(t, test.contentRange, actual.header.Get("Content-Range"), test.header)
			require.Equal(t, test.status == 200, actual.header.Get("x-amz-checksum-crc32") != "", test.header)
			if test.status != 416 {
				require.Equal(t, fmt.Sprint(len(test.body)), actual.header.Get("Content-Length"), test.header)
				require.True(t, method == "HEAD" || test.body == actual.body, test.header)
			}
		}
	}
	e.putBytes("empty", nil)
	require.Equal(t, "InvalidRange", e.sendSigned("GET", "/tiles/empty", "", "Range", "bytes=0-9").code)
	large := makeBody(9 << 20)
	e.putBytes("large", large)
	require.True(t, string(large[1000:3_000_001]) == e.sendSigned("GET", "/tiles/large", "", "Range", "bytes=1000-3000000").body)
}

func TestConditionalReads(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	etag := e.putBytes("key", []byte("content"))
	modified := e.sendSigned("HEAD", "/tiles/key", "").header.Get("Last-Modified")
	const past = "Mon, 02 Jan 2006 15:04:05 GMT"
	for _, test := range []struct {
		status  int
		headers []string
	}{
		{200, []string{"If-Match", `"other", ` + etag}},
		{200, []string{"If-Match", strings.Trim(etag, `"`)}},
		{200, []string{"If-Match", "*"}},
		{412, []string{"If-Match", "W/" + etag}},
		{412, []string{"If-Match", `"other"`, "Range", "bytes=99-"}},
		{304, []string{"If-None-Match", "W/" + etag}},
		{200, []string{"If-None-Match", `"other"`, "If-Modified-Since", modified}},
		{304, []string{"If-Modified-Since", modified}},
		{200, []string{"If-Modified-Since", past}},
		{200, []string{"If-Modified-Since", "invalid"}},
		{200, []string{"If-Unmodified-Since", modified}},
		{412, []string{"If-Unmodified-Since", past}},
		{200, []string{"If-Unmodified-Since", past, "If-Match", etag}},
		{206, []string{"Range", "bytes=1-2", "If-Range", etag}},
		{200, []string{"Range", "bytes=1-2", "If-Range", modified}},
		{200, []string{"Range", "bytes=1-2", "If-Range", "*"}},
		{200, []string{"Range", "bytes=1-2", "If-Range", `"other"`}},
	} {
		for _, method := range []string{"GET", "HEAD"} {
			actual := e.sendSigned(method, "/tiles/key", "", test.headers...)
			require.Equal(t, test.status, actual.status, "%s %v", method, test.headers)
			require.True(t, test.status == 412 || actual.header.Get("ETag") == etag)
		}
	}
}

func TestEveryChecksumIsStoredAndReturned(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		// The check values of the algorithms, for the input "123456789".
		for algorithm, expected := range map[types.ChecksumAlgorithm]string{
			"CRC32": "y/Q5Jg==", "CRC32C": "4waSgw==", "CRC64NVME": "rosUhgp5mIg=",
			"SHA1": "98O8HYCOBHMq32eZZczDTKeuNEE=", "SHA256": "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=",
		} {
			body, header := []byte("123456789"), "x-amz-checksum-"+string(algorithm)
			_, err := e.PutObject(e.ctx, &sdk.PutObjectInput{Bucket: bucket, Key: new("key"), Body: bytes.NewReader(body), ChecksumAlgorithm: algorithm})
			require.NoError(t, err)
			require.Equal(t, "BadDigest", e.sendSigned("PUT", "/tiles/key", "023456789", header, expected).code)
			require.Equal(t, types.ChecksumTypeFullObject, e.requireContent("key", body).ChecksumType)
			require.Equal(t, expected, e.sendSigned("HEAD", "/tiles/key", "", "x-amz-checksum-mode", "ENABLED").header.Get(header))
			require.Empty(t, e.sendSigned("HEAD", "/tiles/key", "").header.Get(header))
		}
	})
}

func TestCopyObject(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		const source = "tiles/a%20b%2B%3F"
		etag := e.sendSigned("PUT", "/"+source, "content", "x-amz-meta-a", "1", "x-amz-tagging", "stage=raw").header.Get("ETag")
		copied, err := e.CopyObject(e.ctx, &sdk.CopyObjectInput{Bucket: bucket, Key: new("copy"), CopySource: new(source), CopySourceIfMatch: &etag})
		require.NoError(t, err)
		require.Equal(t, etag, *copied.CopyObjectResult.ETag)
		require.Equal(t, map[string]string{"a": "1"}, e.requireContent("copy", []byte("content")).Metadata)
		require.Contains(t, e.sendSigned("GET", "/tiles/copy?tagging", "").body, "<Value>raw</Value>")

		copied, err = e.CopyObject(e.ctx, &sdk.CopyObjectInput{
			Bucket: bucket, Key: new("copy"), CopySource: new("/tiles/copy?versionId=null"), Metadata: map[string]string{"b": "2"},
			MetadataDirective: "REPLACE", TaggingDirective: "REPLACE", ChecksumAlgorithm: "SHA256",
		})
		require.NoError(t, err)
		output := e.requireContent("copy", []byte("content"))
		require.Equal(t, map[string]string{"b": "2"}, output.Metadata)
		require.Equal(t, *copied.CopyObjectResult.ChecksumSHA256, *output.ChecksumSHA256)
		require.NotContains(t, e.sendSigned("GET", "/tiles/copy?tagging", "").body, "<Tag>")

		e.putBytes("a+b+?", []byte("other content"))
		require.Equal(t, http.StatusOK, e.sendSigned("PUT", "/tiles/copy", "", "x-amz-copy-source", "tiles/a+b%2B%3F").status)
		e.requireContent("copy", []byte("content"))

		for _, test := range [][]string{
			{"NoSuchKey", "tiles/absent"},
			{"NoSuchBucket", "absent/key"},
			{"InvalidArgument", "tiles"},
			{"InvalidArgument", source + "?versionId=7"},
			{"InvalidRequest", "tiles/target"},
			{"InvalidArgument", source, "x-amz-metadata-directive", "MERGE"},
			{"NotImplemented", source, "x-amz-copy-source-range", "bytes=0-1"},
			{"PreconditionFailed", source, "x-amz-copy-source-if-match", "other"},
			{"PreconditionFailed", source, "x-amz-copy-source-if-none-match", etag},
		} {
			require.Equal(t, test[0], e.sendSigned("PUT", "/tiles/target", "", append([]string{"x-amz-copy-source"}, test[1:]...)...).code, test)
		}
		e.requireAbsent("target")
	})
}

func TestDeleteObjects(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		for _, key := range []string{" a&<b> ", "versioned", "kept"} {
			e.putBytes(key, nil)
		}
		output, err := e.DeleteObjects(e.ctx, &sdk.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{
			{Key: new(" a&<b> ")}, {Key: new("absent")}, {Key: new("versioned"), VersionId: new("null")}, {Key: new("kept"), VersionId: new("7")},
		}}})
		require.NoError(t, err)
		require.Len(t, output.Deleted, 3)
		require.Equal(t, " a&<b> ", *output.Deleted[0].Key)
		require.Len(t, output.Errors, 1)
		require.Equal(t, "kept", *output.Errors[0].Key)
		e.requireAbsent(" a&<b> ")
		e.requireAbsent("versioned")

		const element = "<Object><Key>kept</Key></Object>"
		for _, test := range [][]string{
			{"MalformedXML", "<Delete>" + strings.Repeat(element, 1001) + "</Delete>"},
			{"MalformedXML", "<Delete>" + element},
			{"MalformedXML", "<Delete/>"},
			{"NotImplemented", "<Delete><Object><Key>kept</Key><Size>0</Size></Object></Delete>"},
			{"BadDigest", "<Delete>" + element + "</Delete>", "x-amz-checksum-crc32", "AAAAAA=="},
			{"XAmzContentSHA256Mismatch", "<Delete>" + element + "</Delete>", "x-amz-content-sha256", strings.Repeat("0", 64)},
		} {
			require.Equal(t, test[0], e.sendSigned("POST", "/tiles?delete", test[1], test[2:]...).code)
		}
		e.requireContent("kept", nil)
		quiet := e.sendSigned("POST", "/tiles/?delete=", "<Delete><Quiet>true</Quiet>"+strings.Repeat(element, 1000)+"</Delete>")
		require.NotContains(t, quiet.body, "<Key>")
		e.requireAbsent("kept")
	})
}

func TestTagging(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		key := new("key")
		requireTags := func(expected ...types.Tag) {
			output, err := e.GetObjectTagging(e.ctx, &sdk.GetObjectTaggingInput{Bucket: bucket, Key: key})
			require.NoError(t, err)
			require.ElementsMatch(t, expected, output.TagSet)
			require.EqualValues(t, len(expected), aws.ToInt32(e.requireContent("key", []byte("content")).TagCount))
		}
		require.Equal(t, "NoSuchKey", e.sendSigned("GET", "/tiles/key?tagging", "").code)
		e.sendSigned("PUT", "/tiles/key", "content", "x-amz-tagging", "b=x+y&a")
		requireTags(types.Tag{Key: new("a"), Value: new("")}, types.Tag{Key: new("b"), Value: new("x y")})
		tag := types.Tag{Key: new("größe"), Value: new("<1>")}
		_, err := e.PutObjectTagging(e.ctx, &sdk.PutObjectTaggingInput{Bucket: bucket, Key: key, Tagging: &types.Tagging{TagSet: []types.Tag{tag}}})
		require.NoError(t, err)
		for _, header := range []string{"a=1&a=2", "=1", "a=%00", "a&b&c&d&e&f&g&h&i&j&k", "a=" + strings.Repeat("v", 257)} {
			require.Equal(t, "InvalidTag", e.sendSigned("PUT", "/tiles/key", "", "x-amz-tagging", header).code, header)
		}
		requireTags(tag)
		_, err = e.DeleteObjectTagging(e.ctx, &sdk.DeleteObjectTaggingInput{Bucket: bucket, Key: key})
		require.NoError(t, err)
		requireTags()
	})
}

func TestUnimplementedRequestsChangeNothing(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	etag := e.putBytes("key", []byte("content"))
	for _, test := range [][]string{
		{"PUT", "/tiles/key?acl"}, {"PUT", "/tiles/key?partNumber=1"}, {"PUT", "/tiles/key?unknown"}, {"PUT", "/tiles?website"},
		{"DELETE", "/tiles/key?retention"}, {"DELETE", "/tiles?replication"}, {"DELETE", "/tiles/key?tagging&uploadId=1"},
		{"GET", "/tiles/key?torrent"}, {"GET", "/tiles?logging"}, {"POST", "/tiles/key?restore"}, {"POST", "/tiles"},
		{"PUT", "/tiles/key", "If-None-Match", etag}, {"PUT", "/tiles/key", "If-None-Match", ""},
		{"PUT", "/tiles/key", "If-Match", etag, "If-None-Match", "*"}, {"DELETE", "/tiles/key", "If-None-Match", "*"},
		{"PUT", "/tiles/key", "If-Unmodified-Since", "Thu, 01 Jan 1970 00:00:00 GMT"},
		{"PUT", "/tiles/key?uploadId=1&partNumber=1", "If-None-Match", "*"}, {"POST", "/tiles?delete", "If-Match", etag},
		{"POST", "/tiles/key?uploads", "If-None-Match", "*"}, {"DELETE", "/tiles/key?tagging", "If-Match", etag},
		{"DELETE", "/tiles/key", "x-amz-if-match-size", "1"},
		{"PUT", "/tiles/key", "x-amz-acl", "public-read"}, {"PUT", "/tiles/key?x-amz-acl=public-read"},
		{"PUT", "/tiles/key", "x-amz-server-side-encryption", "AES256"}, {"PUT", "/tiles/key", "x-amz-storage-class", "GLACIER"},
		{"PUT", "/tiles/key", "x-amz-write-offset-bytes", "7"}, {"PUT", "/tiles/key", "Content-Range", "bytes 0-1/7"},
		{"PUT", "/tiles/key", "x-amz-checksum-sha512", "AAAA"}, {"PUT", "/tiles/key?tagging", "x-amz-copy-source", "tiles/key"},
	} {
		actual := e.sendSigned(test[0], test[1], "", test[2:]...)
		require.Equal(t, http.StatusNotImplemented, actual.status, test)
		require.Equal(t, "NotImplemented", actual.code, test)
	}
	require.Equal(t, "MethodNotAllowed", e.sendSigned("PATCH", "/tiles/key", "").code)
	require.Equal(t, "InvalidArgument", e.sendSigned("DELETE", "/tiles/key?versionId=7", "").code)
	require.Equal(t, "content", e.sendSigned("GET", "/tiles/key?versionId=null&x-id=GetObject&v=2", "").body)
}

func TestInputWithoutEffectIsRefused(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", []byte("content"))
	const tag, part = "<Tag><Key>a</Key><Value>1</Value></Tag>", "<Part><PartNumber>1</PartNumber><ETag>00000000000000000000000000000000</ETag>"
	// The fields are the expected code, method, target, body and headers.
	for _, test := range [][]string{
		{"NotImplemented", "GET", "/tiles?events=s3%3AObjectCreated&ping=10", ""},
		{"NotImplemented", "GET", "/tiles?replication=1", ""},
		{"NotImplemented", "GET", "/tiles/key?torrent=1", ""},
		{"NotImplemented", "GET", "/tiles/key?versionid=7", ""},
		{"NotImplemented", "GET", "/tiles/key?response-etag=1", ""},
		{"NotImplemented", "GET", "/tiles/key?x-plenum-consistancy=available", ""},
		{"NotImplemented", "GET", "/tiles/key", "", "x-plenum-consistancy", "available"},
		{"NotImplemented", "GET", "/tiles/key?tagging", "", "If-Match", "other"},
		{"InvalidArgument", "GET", "/tiles?prefix=a&prefix=b", ""},
		{"InvalidArgument", "GET", "/tiles/key?versionId=null&versionId=7", ""},
		{"NotImplemented", "PUT", "/tiles/copy", "", "x-amz-copy-source", "tiles/key", "x-amz-checksum-crc32", "AAAAAA=="},
		{"NotImplemented", "PUT", "/tiles/key?tagging", "<Tagging>" + tag + "</Tagging>"},
		{"MalformedXML", "PUT", "/tiles/key?tagging", "<Tagging/>"},
		{"NotImplemented", "POST", "/tiles?delete", "<Delete><DryRun>true</DryRun><Object><Key>key</Key></Object></Delete>"},
		{"NotImplemented", "POST", "/tiles/key?uploadId=1", "<CompleteMultipartUpload>" + part + "<Size>1</Size></Part></CompleteMultipartUpload>"},
		{"NotImplemented", "PUT", "/tiles?cors", "<CORSConfiguration><Rule/></CORSConfiguration>"},
		{"NotImplemented", "PUT", "/tiles?policy", `{"Condition":{},` + publicReadPolicy[1:]},
	} {
		assert.Equal(t, test[0], e.sendSigned(test[1], test[2], test[3], test[4:]...).code, test)
	}
	require.Equal(t, "content", e.sendSigned("GET", "/tiles/key?_=1&_=2&token=a", "").body, "a viewer's own parameters")
	require.Contains(t, e.sendSigned("GET", "/tiles?list-type=2&metadata=true", "").body, "<Key>key</Key>", "mc's parameter")
	named := e.sendSigned("PUT", "/tiles/empty", "", "x-amz-checksum-algorithm", "CRC32")
	require.Equal(t, "AAAAAA==", named.header.Get("x-amz-checksum-crc32"))
}
