package members

import "time"

const (
	// DiskLookupAllowance extends the timeout of local lookups for each key that is not cached.
	DiskLookupAllowance = 100 * time.Microsecond
	// neededLookupTimeout applies if the peers alone are no majority. The round then asks this member
	// again, and three such timeouts and QueryTimeout keep a refusal within 2 s.
	neededLookupTimeout = 100 * time.Millisecond
)

func (c *Client) hasPeerMajority() bool {
	return c.GetConfiguration().IsMajority(c.GetVoters() & c.GetPeers())
}

// GetLookupTimeout returns how long a request waits for the local lookups of keyCount keys.
func (c *Client) GetLookupTimeout(keyCount int) time.Duration {
	timeout := neededLookupTimeout
	if c.hasPeerMajority() {
		timeout = c.IndexGuard.GetHedgeDelay(c.GetHedgeDelay())
	}
	return timeout + time.Duration(keyCount)*DiskLookupAllowance
}
