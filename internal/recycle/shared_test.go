package recycle

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedPanicsOnceItHasNoReferences(t *testing.T) {
	for _, use := range []func(*Shared){(*Shared).Retain, (*Shared).Release} {
		shared := NewShared(100)
		shared.Retain()
		shared.Release()
		shared.Release()
		require.Panics(t, func() { use(shared) })
		require.NotPanics(t, func() { use(nil) })
	}
}
