package s3

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"sync"

	"plenum/internal/wire"
)

const tokenMACBytes = 16

// tokenSigner authenticates the state that a gateway carries from one node to another. A token is that state and its MAC,
// in Base64. The MAC also covers a binding, which the token does not contain.
type tokenSigner struct {
	// hashes has a pool of HMACs for each secret. The first one signs.
	hashes []*sync.Pool
}

// newTokenSigner ignores an empty secret. Without any, only this process accepts its tokens.
func newTokenSigner(secrets []string) (*tokenSigner, error) {
	signer := new(tokenSigner)
	for _, secret := range secrets {
		if secret == "" {
			continue
		}
		key, err := hkdf.Key(sha256.New, []byte(secret), nil, "plenum gateway token 1", sha256.Size)
		if err != nil {
			return nil, err
		}
		signer.hashes = append(signer.hashes, &sync.Pool{New: func() any { return hmac.New(sha256.New, key) }})
	}
	if len(signer.hashes) == 0 {
		return newTokenSigner([]string{rand.Text()})
	}
	return signer, nil
}

func (s *tokenSigner) signToken(binding []string, state wire.Message) string {
	payload := wire.Append(make([]byte, 0, 128), state)
	return base64.RawURLEncoding.EncodeToString(append(payload, computeTokenMAC(s.hashes[0], binding, payload)...))
}

// verifyToken sets state, and reports whether token is a result of signToken with that binding.
func (s *tokenSigner) verifyToken(token string, binding []string, state wire.Message) (isValid bool) {
	decoded, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(decoded) < tokenMACBytes {
		return false
	}
	payload, mac := decoded[:len(decoded)-tokenMACBytes], decoded[len(decoded)-tokenMACBytes:]
	for _, hashes := range s.hashes {
		if hmac.Equal(mac, computeTokenMAC(hashes, binding, payload)) {
			return wire.Decode(payload, state) == nil
		}
	}
	return false
}

func computeTokenMAC(hashes *sync.Pool, binding []string, payload []byte) []byte {
	message := binary.AppendUvarint(make([]byte, 0, 512), uint64(len(binding)))
	for _, field := range binding {
		message = append(binary.AppendUvarint(message, uint64(len(field))), field...)
	}
	mac := hashes.Get().(hash.Hash)
	defer hashes.Put(mac)
	mac.Reset()
	mac.Write(append(message, payload...))
	return mac.Sum(message[:0])[:tokenMACBytes]
}

// getTokenBinding identifies the request, with its bucket, key and signature, for a token in header.
func (x *exchange) getTokenBinding(header string) []string {
	return []string{header, x.Method, x.virtualBucket, x.request.Target, x.Headers.Get("authorization")}
}
