package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base32"
	"errors"
	"fmt"
	"strings"
	"time"

	"plenum/internal/replica"
)

// A share is an access key that reads one prefix, and that is presented as a token instead of a signature. Its record
// has only the token's hash: the start of that follows shareIDPrefix in the ID, and all of it is the Secret.
const (
	shareIDPrefix   = "PLNS"
	shareTokenBytes = 20
	// ShareTokenLength is the number of characters in a token, which differs from that of an ID.
	ShareTokenLength = shareTokenBytes * 8 / 5
)

var (
	errNoSuchShare = fmt.Errorf("%w: the share does not exist, or has been revoked", ErrAccessDenied)
	// An earlier release would take a share's record for a key that signs requests.
	errShareDuringUpgrade = fmt.Errorf("%w: shares are available once all nodes have been upgraded; see plenum status", ErrInvalidRequest)
)

// Share is the part of a bucket that a token can read.
type Share struct{ Bucket, Prefix string }

// IsShareID reports whether id names a share instead of a key that signs requests.
func IsShareID(id string) bool { return strings.HasPrefix(id, shareIDPrefix) }

// GetShareID returns the access key ID of the share with that token. The ID does not reveal the token.
func GetShareID(token string) string { return deriveShareID(hashShareToken(token)) }

func hashShareToken(token string) string {
	hash := sha256.Sum256([]byte(token))
	return base32.StdEncoding.EncodeToString(hash[:])
}

func deriveShareID(hash string) string {
	return shareIDPrefix + hash[:accessKeyIDSize-len(shareIDPrefix)]
}

// CreateShare stores a share that ends at expires, and returns its key, without a Secret, and its token. The caller must
// have authenticated an administrator.
func (c *Catalog) CreateShare(ctx context.Context, name string, share Share, expires time.Time) (_ AccessKey, token string, err error) {
	key := AccessKey{Name: name, Expires: expires, Rights: map[string]Right{share.Bucket + "/" + share.Prefix: RightGet}}
	switch err := cmp.Or(ValidateBucketName(share.Bucket), c.validateAccessKey(&key)); {
	case err != nil:
		return AccessKey{}, "", err
	case share.Prefix != "" && !strings.HasSuffix(share.Prefix, "/"):
		return AccessKey{}, "", fmt.Errorf("%w: the prefix %q of a share must end with a slash", ErrInvalidRequest, share.Prefix)
	case expires.IsZero():
		return AccessKey{}, "", fmt.Errorf("%w: a share needs an expiry time", ErrInvalidRequest)
	case c.getClusterVersion() < replica.Version5:
		return AccessKey{}, "", errShareDuringUpgrade
	}
	token = base32.StdEncoding.EncodeToString(c.readRandom(shareTokenBytes))
	key.Secret = hashShareToken(token)
	key.ID = deriveShareID(key.Secret)
	if err := c.storeAccessKey(ctx, &key); err != nil {
		return AccessKey{}, "", err
	}
	key.Secret = ""
	return key, token, nil
}

// AuthenticateShare sets caller.AccessKeyID to the share with that token. Like GetSecret, it may succeed for a share that
// has expired or has been revoked, which the operation itself then refuses.
func (c *Catalog) AuthenticateShare(ctx context.Context, caller *Caller, token string) (share Share, err error) {
	hash := hashShareToken(token)
	caller.AccessKeyID = deriveShareID(hash)
	key, err := c.loadAccessKey(ctx, caller)
	if errors.Is(err, ErrNoSuchAccessKey) || err == nil && subtle.ConstantTimeCompare([]byte(hash), []byte(key.Secret)) != 1 {
		err = errNoSuchShare
	}
	if err != nil {
		caller.AccessKeyID = ""
		return share, err
	}
	for resource := range key.Rights {
		share.Bucket, share.Prefix, _ = strings.Cut(resource, "/")
	}
	return share, nil
}
