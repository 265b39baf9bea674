package peer

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"

	"plenum/internal/recycle"
	"plenum/internal/replica"
)

// A large buffer of a message bypasses TLS, which would encrypt it once for each peer and copy it four times. It is
// cut into segments, and each is encrypted with AES-GCM under a random key that encrypts nothing else. The key travels
// inside TLS, in the frame to which the segment belongs, and the ciphertext follows on the same TCP connection. A
// segment that is changed, replayed, reordered or moved to another frame therefore fails its authentication. The other
// recipients know the key too, but any member can act as any other in TLS as well. See journal/byte-path.md.
const (
	// minSealedSize is the size from which a buffer is sealed. send never writes such a frame itself.
	minSealedSize = min(maxDirectSize+1, replica.MinRecycledSize)
	// maxSegmentSize lets the receiver decrypt a segment while it is in the CPU's cache.
	maxSegmentSize = 512 << 10

	keySize, nonceSize, tagSize = 16, 12, 16
)

// segmentSecret is the key and then the nonce of one segment.
type segmentSecret [keySize + nonceSize]byte

func (s *segmentSecret) newCipher() (aead cipher.AEAD, nonce []byte) {
	block, err := aes.NewCipher(s[:keySize])
	if err == nil {
		aead, err = cipher.NewGCM(block)
	}
	if err != nil {
		panic(err) // The key size and the block size are constants.
	}
	return aead, s[keySize:]
}

type segment struct {
	secret segmentSecret
	// ciphertext ends with the tag.
	ciphertext *[]byte
}

// bufferID identifies the memory of a buffer.
type bufferID struct {
	start *byte
	size  int
}

// sealedBuffer is the ciphertext of one buffer.
type sealedBuffer struct {
	id       bufferID
	once     sync.Once
	segments []segment
	// userCount counts the calls between sealer.seal and sealer.forget. The sealer's mutex guards it.
	userCount int
	// referenceCount counts those calls, the frames that have not been written or dropped, and the requests without a reply.
	referenceCount atomic.Int32
}

func (b *sealedBuffer) encrypt(plaintext []byte) {
	for part := range slices.Chunk(plaintext, maxSegmentSize) {
		next := segment{ciphertext: recycle.CiphertextArena.GetBuffer(len(part) + tagSize)}
		_, _ = rand.Read(next.secret[:]) // It never fails.
		aead, nonce := next.secret.newCipher()
		aead.Seal((*next.ciphertext)[:0], nonce, part, nil)
		b.segments = append(b.segments, next)
	}
}

func (b *sealedBuffer) release() {
	if b.referenceCount.Add(-1) == 0 {
		for _, released := range b.segments {
			recycle.PutBuffer(released.ciphertext)
		}
	}
}

// sealer lets concurrent calls that send the same memory share one ciphertext. It finds a ciphertext only while a call
// with that memory is running, so the memory cannot have changed.
type sealer struct {
	mutex   sync.Mutex
	buffers map[bufferID]*sealedBuffer
}

// seal gives f the ciphertext of its large buffers. Pass the result to forget before those buffers can
// change. Independently of that, f must be released.
func (s *sealer) seal(f *frame) []*sealedBuffer {
	for _, plaintext := range f.payload {
		if len(plaintext) >= minSealedSize {
			buffer := s.acquireBuffer(bufferID{&plaintext[0], len(plaintext)})
			buffer.once.Do(func() { buffer.encrypt(plaintext) })
			f.sealed = append(f.sealed, buffer)
		}
	}
	return f.sealed
}

func (s *sealer) acquireBuffer(id bufferID) *sealedBuffer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	buffer := s.buffers[id]
	if buffer == nil {
		if s.buffers == nil {
			s.buffers = map[bufferID]*sealedBuffer{}
		}
		buffer = &sealedBuffer{id: id}
		s.buffers[id] = buffer
	}
	buffer.userCount++
	buffer.referenceCount.Add(2) // One for the call and one for its frame.
	return buffer
}

func (s *sealer) forget(buffers []*sealedBuffer) {
	for _, buffer := range buffers {
		s.mutex.Lock()
		buffer.userCount--
		if buffer.userCount == 0 {
			delete(s.buffers, buffer.id)
		}
		s.mutex.Unlock()
		buffer.release()
	}
}
