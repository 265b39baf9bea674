package wire

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// sample uses every primitive.
type sample struct {
	small         uint8
	signed        int64
	fixed         uint64
	array         [2]byte
	first, second bool
	data          []byte
	text          string
	children      []sample
	optional      *sample
}

func (s *sample) Code(c *Codec) {
	Int(c, &s.small)
	Int(c, &s.signed)
	c.Fixed64(&s.fixed)
	c.Array(s.array[:])
	c.Flags(&s.first, &s.second)
	c.Bytes(&s.data)
	c.String(&s.text)
	Slice(c, &s.children)
	Optional(c, &s.optional)
}

type codeFunc func(c *Codec)

func (f codeFunc) Code(c *Codec) { f(c) }

func newSample() *sample {
	return &sample{
		small: 255, signed: math.MinInt64, fixed: 1 << 63, array: [2]byte{1, 2}, second: true,
		data: []byte{0, 255}, text: "é\x00", children: []sample{{first: true}, {signed: -1}}, optional: &sample{text: "x"},
	}
}

func TestRoundTripPreservesEveryField(t *testing.T) {
	for _, expected := range []*sample{{}, newSample(), {children: make([]sample, 2*maxUncheckedCount)}} {
		var decoded sample
		require.NoError(t, Decode(Append(nil, expected), &decoded))
		require.Equal(t, expected, &decoded)
	}
}

// Stored records use this encoding, so it must not change.
func TestEncodingIsStable(t *testing.T) {
	value := &sample{small: 200, signed: 1, fixed: 2, array: [2]byte{3, 4}, second: true, data: []byte{5}, text: "a"}
	require.Equal(t, "ff"+"c801"+"01"+"0000000000000002"+"0304"+"02"+"0105"+"0161"+"00"+"00", hex.EncodeToString(Append([]byte{0xff}, value)))
}

func TestDecodeRejectsTruncatedAndExtendedInput(t *testing.T) {
	data := Append(nil, newSample())
	for size := range data {
		require.ErrorIs(t, Decode(data[:size], &sample{}), ErrMalformed, "size %d", size)
	}
	require.ErrorContains(t, Decode(append(data, 0), &sample{}), "1 trailing bytes")
}

func TestDecodeRejectsOutOfRangeValues(t *testing.T) {
	largest := binary.AppendUvarint(nil, math.MaxUint64)
	for name, test := range map[string]struct {
		data []byte
		code codeFunc
	}{
		"uint8":      {[]byte{0x80, 2}, func(c *Codec) { Int(c, new(uint8)) }},
		"uint64":     {append(bytes.Repeat([]byte{0xff}, 10), 1), func(c *Codec) { Int(c, new(uint64)) }},
		"flags":      {[]byte{2}, func(c *Codec) { c.Flags(new(bool)) }},
		"byte count": {largest, func(c *Codec) { c.Bytes(new([]byte)) }},
		"slice":      {largest, func(c *Codec) { Slice(c, new([]sample)) }},
	} {
		require.ErrorIs(t, Decode(test.data, test.code), ErrMalformed, name)
	}
}

func TestOverstatedSliceCountAllocatesLittle(t *testing.T) {
	const count = 1 << 20
	data := append(binary.AppendUvarint(nil, count), make([]byte, count)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := Decode(data, codeFunc(func(c *Codec) { Slice(c, new([]sample)) }))
	runtime.ReadMemStats(&after)
	require.ErrorIs(t, err, ErrMalformed)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(data)))
}

func TestEncodeBuffersReferencesOnlyLargeSlices(t *testing.T) {
	large := bytes.Repeat([]byte{7}, minReferencedSize)
	value := &sample{data: large, children: []sample{{data: large[1:]}, {data: large}}}
	buffers := EncodeBuffers([]byte{9}, value)
	expected := Append([]byte{9}, value)
	require.Equal(t, expected, slices.Concat(buffers...))
	require.Equal(t, len(expected), GetSize(buffers))
	for range 2 {
		require.Equal(t, len(expected)-1, MeasureEncoding(value))
	}
	require.Len(t, buffers, 5)
	require.Same(t, &large[0], &buffers[1][0])
	require.Same(t, &large[0], &buffers[3][0])
}

func TestAppendToDecodedBytesLeavesInputIntact(t *testing.T) {
	data := Append(nil, newSample())
	var decoded sample
	require.NoError(t, Decode(data, &decoded))
	_ = append(decoded.data, 99)
	require.Equal(t, Append(nil, newSample()), data)
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(nil, newSample()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second sample
		if err := Decode(data, &first); err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		require.NoError(t, Decode(Append(nil, &first), &second))
		require.Equal(t, first, second)
	})
}
