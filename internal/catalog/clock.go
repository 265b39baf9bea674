package catalog

// HasWrongClock reports whether this node's clock is so far from those of a majority that it may refuse valid signatures.
func (c *Catalog) HasWrongClock() bool { return c.coordinator.HasWrongClock() }
