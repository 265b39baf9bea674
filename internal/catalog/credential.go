package catalog

import "context"

// CheckCredential returns nil if the caller's key has not been revoked or retired, and has not expired. Rights never
// change, so that completes a second authorization of a write. It takes one round trip to a majority.
func (c *Catalog) CheckCredential(ctx context.Context, caller *Caller) error {
	if root := c.findRootKey(caller); root != nil {
		_, err := root.getSecret(ctx)
		return err
	}
	key, err := c.loadAccessKey(ctx, newQuorumCaller(caller))
	if err != nil {
		return err
	}
	values, err := c.readRecords(ctx, key.recordKey)
	if err != nil {
		return err
	} else if !values[0].IsLive() {
		return ErrNoSuchAccessKey
	}
	return c.checkKeyExpiry(key)
}
