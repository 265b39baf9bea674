package recycle

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuffersHaveTheRequestedSizeAfterAnyReplacement(t *testing.T) {
	for size := range 5000 {
		buffer := GetBuffer(size)
		require.Len(t, *buffer, size)
		*buffer = make([]byte, cap(*buffer)+size)
		PutBuffer(buffer)
	}
}
