package s3_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

// The JavaScript SDK omits an undefined upload ID or copy source, and names its operation only in x-id.
func TestRequestThatLacksTheSelectorOfItsNamedOperationChangesNothing(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("scan", []byte("content"))
	for _, request := range []struct{ method, operation, cause string }{
		{"DELETE", "AbortMultipartUpload", "uploadId"},
		{"PUT", "CopyObject", "x-amz-copy-source"},
		{"PUT", "UploadPart", "uploadId"},
		{"PUT", "UploadPartCopy", "uploadId"},
		{"PUT", "UploadPartCopy&uploadId=1&partNumber=1", "x-amz-copy-source"},
		{"GET", "ListParts", "uploadId"},
		{"DELETE", "DeleteObjectAnnotation", "DeleteObjectAnnotation"},
	} {
		result := e.sendSigned(request.method, "/tiles/scan?x-id="+request.operation, "")
		require.Equal(t, "InvalidRequest", result.code, request.operation)
		require.Contains(t, result.body, request.cause)
		e.requireContent("scan", []byte("content"))
	}
	require.Equal(t, 200, e.sendSigned("HEAD", "/tiles/scan?x-id=GetObject", "").status)
	require.Equal(t, 200, e.sendSigned("GET", "/tiles/scan?x-id=17", "").status)
}
