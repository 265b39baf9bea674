package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// extendedMessage gains the field added in version 3.
type extendedMessage struct{ original, added int }

func (m *extendedMessage) Code(c *Codec) {
	Int(c, &m.original)
	if c.GetVersion() >= 3 {
		Int(c, &m.added)
	}
}

func TestAddedFieldIsCodedOnlyFromItsVersionAndNeverStored(t *testing.T) {
	message := &extendedMessage{original: 5, added: 7}
	for version, expected := range map[Version]extendedMessage{2: {original: 5}, 3: *message, 4: *message} {
		var decoded extendedMessage
		require.NoError(t, version.Decode(slices.Concat(version.EncodeBuffers(nil, message)...), &decoded))
		require.Equal(t, expected, decoded)
	}
	require.Equal(t, []byte{5}, Append(nil, message))
	require.ErrorIs(t, Version(2).Decode([]byte{5, 7}, &extendedMessage{}), ErrMalformed)
	require.ErrorIs(t, Version(3).Decode([]byte{5}, &extendedMessage{}), ErrMalformed)
}
