package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"plenum/internal/wire"
)

// Every file but a pack and the marker is an envelope: magic, the format version, the size of the header, the header,
// a checksum of all that, the compressed body, and a checksum of the whole. The file's name seeds both checksums.
const (
	magic            = "PLENUMB"
	headerOffset     = len(magic) + 2
	checksumSize     = 8
	maxPreambleBytes = headerOffset + 255 + checksumSize
	maxBodyBytes     = 1 << 30
)

// ErrDamaged marks a file that is missing, or whose content is not what was written.
var ErrDamaged = errors.New("the backup is damaged")

var errChecksum = errors.New("wrong checksum")

// envelopeCodec is safe for concurrent use.
type envelopeCodec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

func newEnvelopeCodec() (c envelopeCodec) {
	// The constructors fail only for invalid options.
	c.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2))
	c.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBodyBytes))
	return c
}

func appendChecksum(name string, data []byte) []byte {
	return binary.BigEndian.AppendUint64(data, xxh3.HashSeed(data, xxh3.HashString(name)))
}

// hasChecksum reports whether data ends with the checksum of the rest.
func hasChecksum(name string, data []byte) bool {
	end := len(data) - checksumSize
	return end >= 0 && binary.BigEndian.Uint64(data[end:]) == xxh3.HashSeed(data[:end], xxh3.HashString(name))
}

func (c envelopeCodec) encodeEnvelope(name string, header *Header, body wire.Message) ([]byte, error) {
	encodedHeader, encodedBody := wire.Append(nil, header), wire.Append(nil, body)
	if len(encodedBody) > maxBodyBytes {
		return nil, fmt.Errorf("%s would have %d bytes; the limit is %d", name, len(encodedBody), maxBodyBytes)
	}
	data := append(append([]byte(magic), FormatVersion, byte(len(encodedHeader))), encodedHeader...)
	return appendChecksum(name, c.encoder.EncodeAll(encodedBody, appendChecksum(name, data))), nil
}

// decodePreamble needs only the first maxPreambleBytes of a file. It returns the offset of the body.
func decodePreamble(name string, data []byte, header *Header) (int, error) {
	if len(data) < headerOffset || !bytes.HasPrefix(data, []byte(magic)) {
		return 0, fmt.Errorf("the file does not start with %s", magic)
	}
	end := headerOffset + int(data[headerOffset-1]) + checksumSize
	if len(data) < end || !hasChecksum(name, data[:end]) {
		return 0, errChecksum
	} else if version := data[len(magic)]; version != FormatVersion {
		return 0, fmt.Errorf("the file has format %d, expected %d", version, FormatVersion)
	}
	return end, wire.Decode(data[headerOffset:end-checksumSize], header)
}

func (c envelopeCodec) decodeEnvelope(name string, data []byte, header *Header, body wire.Message) error {
	offset, err := decodePreamble(name, data, header)
	if err != nil {
		return err
	} else if len(data) < offset+checksumSize || !hasChecksum(name, data) {
		return errChecksum
	}
	decoded, err := c.decoder.DecodeAll(data[offset:len(data)-checksumSize], nil)
	if err != nil {
		return err
	}
	return wire.Decode(decoded, body)
}
