package s3_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

func TestManyReturnedMetadataEntriesCanBeStoredAgain(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	var headers []string
	for index := range 245 {
		headers = append(headers, fmt.Sprintf("x-amz-meta-k%03d", index), "µµ")
	}
	require.Equal(t, 200, e.sendSigned("PUT", "/tiles/source", "", headers...).status)
	returned := e.sendSigned("HEAD", "/tiles/source", "").header
	for index := 0; index < len(headers); index += 2 {
		headers[index+1] = returned.Get(headers[index])
	}
	result := e.sendSigned("PUT", "/tiles/copy", "", headers...)
	require.Equal(t, 200, result.status, result.body)
	require.Equal(t, headers[1], e.sendSigned("HEAD", "/tiles/copy", "").header.Get(headers[0]))
}
