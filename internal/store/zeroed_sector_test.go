package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/test/xfail"
)

// The frame was synced and acknowledged, but the segment now equals one whose write a power loss has torn.
func TestZeroedSectorInTheLastFrameDoesNotPassAsTorn(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		f := h.writeLastFrame(false)
		data := bytes.Clone(f.segment)
		clear(data[(f.end-1)/sectorBytes*sectorBytes:])
		h.rebootWithSegment(f, data)
		isNoticed := h.getStatus().DataLost || h.lookup("o").Version == f.item.Version
		xfail.ExpectFailure(t, func(t require.TestingT) { require.True(t, isNoticed, "the key has its previous version") })
	})
}
