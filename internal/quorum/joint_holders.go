package quorum

// HaveCommonMajority reports whether a majority held object before any newer version of bucket, both from one ReadGuarded.
// Without a write-back that rests on the order of each member's lookups: buckets follow objects.
func (c *Coordinator) HaveCommonMajority(object, bucket *Value) bool {
	if object.isWrittenBack {
		return object.guard != nil && *object.guard == bucket.KeyVersion()
	}
	return !bucket.isWrittenBack && c.cluster.GetConfiguration().IsMajority(object.Holders&bucket.Holders)
}

// IsRefusedBeside reports whether the first query has refused w, with a record for which HaveCommonMajority holds with bucket.
func (w *ConditionalWrite) IsRefusedBeside(bucket *Value) bool {
	return w.GetRefusal() != nil && w.coordinator.HaveCommonMajority(&w.current, bucket)
}
