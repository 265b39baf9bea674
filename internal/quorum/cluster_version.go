package quorum

// GetClusterVersion returns the highest protocol version that every member is known to support. It never blocks.
func (c *Coordinator) GetClusterVersion() int { return c.cluster.Local.GetClusterVersion() }
