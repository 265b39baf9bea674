package s3_test

import (
	"fmt"
	"net/http"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

const otherETag = `"00000000000000000000000000000000"`

func TestConditionalWrites(t *testing.T) {
	t.Parallel()
	// Each writes "new" to the key "scan", or deletes it.
	writes := map[string]func(e *endpoint, header, value string) response{
		"PutObject": func(e *endpoint, header, value string) response {
			return e.sendSigned("PUT", "/tiles/scan", "new", header, value)
		},
		"CopyObject": func(e *endpoint, header, value string) response {
			e.putBytes("source", []byte("new"))
			return e.sendSigned("PUT", "/tiles/scan", "", "x-amz-copy-source", "tiles/source", header, value)
		},
		"CompleteMultipartUpload": func(e *endpoint, header, value string) response {
			uploadID := e.createUpload("scan", "", "")
			completion := formatCompletion(*e.uploadPart(uploadID, 1, []byte("new")).ETag)
			return e.sendSigned("POST", "/tiles/scan?uploadId="+*uploadID, completion, header, value)
		},
		"DeleteObject": func(e *endpoint, header, value string) response {
			return e.sendSigned("DELETE", "/tiles/scan", "", header, value)
		},
	}
	for name, write := range writes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, isDelete := startEndpoint(t, s3.Options{}), name == "DeleteObject"
			etag := e.putBytes("scan", []byte("old"))
			for _, test := range []struct {
				isPresent                   bool
				header, value, expectedCode string
			}{
				{false, "If-None-Match", "*", ""},
				{true, "If-None-Match", "*", "PreconditionFailed"},
				{true, "If-Match", etag, ""},
				{true, "If-Match", etag[1 : len(etag)-1], ""},
				{true, "If-Match", otherETag + ", " + etag, ""},
				{true, "If-Match", "*", ""},
				{true, "If-Match", otherETag, "PreconditionFailed"},
				{true, "If-Match", "W/" + etag, "PreconditionFailed"},
				{true, "If-Match", "", "PreconditionFailed"},
				{false, "If-Match", etag, "NoSuchKey"},
				{false, "If-Match", "*", "NoSuchKey"},
			} {
				if isDelete && test.header == "If-None-Match" {
					continue
				}
				e.putBytes("scan", []byte("old"))
				if !test.isPresent {
					require.Equal(t, http.StatusNoContent, e.sendSigned("DELETE", "/tiles/scan", "").status)
				}
				actual := write(e, test.header, test.value)
				require.Equal(t, test.expectedCode, actual.code, "%+v", test)
				switch isApplied := actual.status < 300; {
				case isApplied && !isDelete:
					e.requireContent("scan", []byte("new"))
				case !isApplied && test.isPresent:
					require.Equal(t, http.StatusPreconditionFailed, actual.status)
					require.Contains(t, actual.body, "<Condition>"+test.header+"</Condition>")
					e.requireContent("scan", []byte("old"))
				default:
					e.requireAbsent("scan")
				}
			}
		})
	}
}

func TestUploadSurvivesFailedCondition(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	etag := e.putBytes("scan", []byte("old"))
	uploadID := e.createUpload("scan", "", "")
	target := "/tiles/scan?uploadId=" + *uploadID
	completion := formatCompletion(*e.uploadPart(uploadID, 1, []byte("new")).ETag)
	require.Equal(t, "PreconditionFailed", e.sendSigned("POST", target, completion, "If-None-Match", "*").code)
	require.Equal(t, http.StatusOK, e.sendSigned("POST", target, completion, "If-Match", etag).status)
	multipartETag := *e.requireContent("scan", []byte("new")).ETag
	withoutPartCount := multipartETag[:len(multipartETag)-len(`-1"`)] + `"`
	require.Equal(t, "PreconditionFailed", e.sendSigned("PUT", "/tiles/scan", "", "If-Match", withoutPartCount).code)
	require.Equal(t, http.StatusOK, e.sendSigned("PUT", "/tiles/scan", "", "If-Match", multipartETag).status)
}

func TestDeleteObjectsEvaluatesEachETag(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	for _, isQuiet := range []bool{false, true} {
		var etag string
		for _, key := range []string{"plain", "matching", "any", "other", "empty"} {
			etag = e.putBytes(key, []byte("content"))
		}
		objects := []types.ObjectIdentifier{
			{Key: new("plain")}, {Key: new("other"), VersionId: new("7")}, {Key: new("matching"), ETag: &etag},
			{Key: new("other"), ETag: new(otherETag)}, {Key: new("any"), ETag: new("*")},
			{Key: new("absent"), ETag: &etag}, {Key: new("empty"), ETag: new("")},
		}
		input := &sdk.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: objects, Quiet: &isQuiet}}
		output, err := e.DeleteObjects(e.ctx, input)
		require.NoError(t, err)
		var results []string
		for _, failure := range output.Errors {
			results = append(results, fmt.Sprint(*failure.Key, " ", *failure.Code))
		}
		for _, deleted := range output.Deleted {
			results = append(results, *deleted.Key)
		}
		expected := []string{
			"other InvalidArgument", "other PreconditionFailed", "absent NoSuchKey", "empty PreconditionFailed",
		}
		for _, key := range []string{"plain", "matching", "any"} {
			e.requireAbsent(key)
			if !isQuiet {
				expected = append(expected, key)
			}
		}
		require.Equal(t, expected, results)
		e.requireContent("other", []byte("content"))
		e.requireContent("empty", []byte("content"))
	}
}
