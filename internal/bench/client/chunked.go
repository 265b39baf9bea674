package client

import (
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strconv"

	"plenum/internal/sigv4"
)

// An aws-chunked body has a signature in each chunk, as SDKs send it without TLS, or else a CRC32 in its trailer.
const (
	payloadChunkBytes = 64 << 10
	signaturePrefix   = ";chunk-signature="
	trailerName       = "x-amz-checksum-crc32"
	trailerBytes      = len(trailerName + ":AAAAAA==\r\n")
)

func isChunked(request *Request, options *Options) bool {
	return options.ChunkPayload && request.Method == http.MethodPut && request.Body != nil && !request.IsAnonymous
}

// declareChunks appends the headers of an aws-chunked body with size bytes of content, and sets the payload mode.
func (signer *signer) declareChunks(headers []Header, size int64, isSigned bool) []Header {
	headers = append(headers,
		Header{"content-encoding", []byte("aws-chunked")}, Header{"x-amz-decoded-content-length", strconv.AppendInt(nil, size, 10)})
	if isSigned {
		signer.payloadHash = append(signer.payloadHash[:0], sigv4.StreamingSigned...)
		return headers
	}
	signer.payloadHash = append(signer.payloadHash[:0], sigv4.StreamingUnsignedTrailer...)
	return append(headers, Header{"x-amz-trailer", []byte(trailerName)})
}

// getChunkedSize returns the length of an aws-chunked body with size bytes of content.
func getChunkedSize(size int64, isSigned bool) int64 {
	getFramingSize := func(chunkBytes int64) int64 {
		length := len(strconv.FormatInt(chunkBytes, 16)) + len("\r\n\r\n")
		if isSigned {
			length += len(signaturePrefix) + len(sigv4.Signature{})
		}
		return int64(length)
	}
	total := size + size/payloadChunkBytes*getFramingSize(payloadChunkBytes) + getFramingSize(0)
	if remainder := size % payloadChunkBytes; remainder > 0 {
		total += getFramingSize(remainder)
	}
	if !isSigned {
		total += int64(trailerBytes)
	}
	return total
}

// writeChunks writes message, which is the signed request up to its last header, and then the length and the chunks of body.
func (signer *signer) writeChunks(socket io.Writer, message []byte, body *io.SectionReader, isSigned bool) error {
	content := chunkPool.Get().(*[chunkSize]byte)
	defer chunkPool.Put(content)
	message = fmt.Appendf(message, "content-length: %d\r\n\r\n", getChunkedSize(body.Size(), isSigned))
	checksum := crc32.NewIEEE()
	for offset, isLast := int64(0), false; !isLast; offset += payloadChunkBytes {
		count, _ := body.ReadAt(content[:payloadChunkBytes], offset) // Bodies are in memory: the only error is io.EOF.
		message, isLast = strconv.AppendInt(message, int64(count), 16), count == 0
		if isSigned {
			signer.signature = signer.state.key.SignChunk(signer.state.timestamp, signer.signature, content[:count])
			message = append(append(message, signaturePrefix...), signer.signature[:]...)
		} else {
			checksum.Write(content[:count])
		}
		message = append(append(message, "\r\n"...), content[:count]...)
		if isLast && !isSigned {
			message = fmt.Appendf(message, "%s:%s\r\n", trailerName, base64.StdEncoding.EncodeToString(checksum.Sum(nil)))
		}
		if message = append(message, "\r\n"...); isLast || len(message) > chunkSize-2*payloadChunkBytes {
			if _, err := socket.Write(message); err != nil {
				return err
			}
			message = message[:0]
		}
	}
	return nil
}
