package sigv4

import (
	"crypto/subtle"
	"net/url"
	"strings"
	"sync"
)

const maxCachedKeys = 4096

// Verifier verifies signatures and caches signing keys. Only a valid signature
// adds a key, so a sender without a secret cannot evict one. The zero value is
// ready for use.
type Verifier struct {
	mutex sync.RWMutex
	keys  map[keyID]*Key
}

type keyID struct{ secret, date, region string }

// Verify returns nil if secret signed request. virtualBucket is the bucket that
// the host name selects, or "".
func (v *Verifier) Verify(request *Request, a *Authorization, secret, virtualBucket string) error {
	if a.isVersion2 {
		return a.verifyVersion2(request, secret, virtualBucket)
	}
	id := keyID{secret, a.date, a.region}
	v.mutex.RLock()
	key, isCached := v.keys[id]
	v.mutex.RUnlock()
	if !isCached {
		key = DeriveKey(secret, a.date, a.region)
	}
	if !a.matchesAnyForm(key, request) {
		// Browsers and proxies may encode a path differently from its signer.
		normalized := *request
		path, err := url.PathUnescape(request.Path)
		normalized.Path = EscapePath(path)
		if err != nil || !a.matchesAnyForm(key, &normalized) {
			return ErrMismatch
		}
	}
	a.key = key
	if !isCached {
		v.addKey(keyID{secret, strings.Clone(a.date), strings.Clone(a.region)}, key)
	}
	return nil
}

func (v *Verifier) addKey(id keyID, key *Key) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.keys == nil || len(v.keys) >= maxCachedKeys {
		v.keys = make(map[keyID]*Key)
	}
	v.keys[id] = key
}

// matchesAnyForm tries each canonical form that a client uses. minio-go signs the values of a repeated parameter
// in the order in which it sends them.
func (a *Authorization) matchesAnyForm(key *Key, request *Request) bool {
	return a.matchesSignature(key, request, compareFields) || a.matchesSignature(key, request, compareNames) ||
		a.matchesSignature(key, collapseUnicodeSpaces(*request), compareFields)
}

func (a *Authorization) matchesSignature(key *Key, request *Request, compareParameters func(a, b Field) int) bool {
	canonicalRequest := appendCanonicalRequest(make([]byte, 0, 768), request, a.signedHeaders, a.PayloadHash, compareParameters)
	return key.SignCanonicalRequest(a.timestamp, canonicalRequest).isEqual(a.signature)
}

func (s Signature) isEqual(text string) bool {
	var other Signature
	copy(other[:], text)
	return len(text) == len(s) && subtle.ConstantTimeCompare(s[:], other[:]) == 1
}
