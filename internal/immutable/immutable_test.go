package immutable

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheStartOfALargeCloneIsImmutable(t *testing.T) {
	data := bytes.Repeat([]byte("tile"), MinBytes)
	clone := Clone(data)
	require.Equal(t, data, clone)
	require.Equal(t, len(data), cap(clone))
	require.True(t, IsImmutable(clone))
	require.True(t, IsImmutable(clone[:MinBytes]))
	require.False(t, IsImmutable(data))
	require.False(t, IsImmutable(Clone(data[:MinBytes-1])))
}

func TestAnyReferenceIntoACloneKeepsItsPages(t *testing.T) {
	clone := Clone(bytes.Repeat([]byte{7}, MinBytes))
	address, lastByte := getAddress(clone), &clone[len(clone)-1]
	isRegistered := func() bool {
		runtime.GC()
		_, isFound := lengths.Load(address)
		return isFound
	}
	for range 5 {
		require.True(t, isRegistered())
		time.Sleep(time.Millisecond)
	}
	require.EqualValues(t, 7, *lastByte)
	require.Eventually(t, func() bool { return !isRegistered() }, time.Minute, time.Millisecond)
}
