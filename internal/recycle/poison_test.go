//go:build race || testhooks

package recycle

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPutBufferOverwritesEveryAlias(t *testing.T) {
	for _, size := range []int{1, 5000, 1 << 20} {
		buffer := GetBuffer(size)
		alias := *buffer
		clear(alias)
		*buffer = alias[:0]
		PutBuffer(buffer)
		require.Equal(t, size, bytes.Count(alias, []byte{poisonByte}))
	}
}

func TestOnlyTheLastReleaseRecyclesASharedBuffer(t *testing.T) {
	shared := NewShared(5000)
	alias := shared.GetBytes()
	clear(alias)
	shared.Retain()
	shared.Release()
	require.Zero(t, bytes.Count(alias, []byte{poisonByte}))
	shared.Release()
	require.Equal(t, len(alias), bytes.Count(alias, []byte{poisonByte}))
}
