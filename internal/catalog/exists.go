package catalog

import "context"

// CheckObjectExists returns nil if caller may write key and that has an object. It changes nothing.
func (c *Catalog) CheckObjectExists(ctx context.Context, caller *Caller, bucket, key string) error {
	_, err := c.readObject(ctx, newQuorumCaller(caller), bucket, key, permissionWrite)
	return err
}
