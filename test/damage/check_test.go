package damage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store"
)

// violationError is a wrong answer. Any other error of a check is a request that the store has refused.
type violationError struct{ error }

func newViolation(format string, arguments ...any) error {
	return violationError{fmt.Errorf(format, arguments...)}
}

// checker compares all that a store answers with a model. Nothing may write to the store meanwhile.
type checker struct {
	ctx   context.Context
	model model
	store *store.Store
	// peer is an intact store, which supplies the slot digests of queries.
	peer *store.Store
	role role
	// allowsUnmarkedDamage lets a read be the first to find that a vote has no intact content.
	allowsUnmarkedDamage bool

	keys    []string
	entries map[string]replica.Entry
}

// checkStore returns a violationError, the error of the first request that has failed, or nil.
func (c *checker) checkStore() error {
	c.keys, c.entries = c.model.listKeys(), map[string]replica.Entry{}
	for _, check := range []func() error{
		c.checkLookups, c.checkQuery, c.checkVersionIndex, c.checkListing, c.checkContent, c.checkFetch,
	} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) checkLookups() error {
	for _, key := range c.keys {
		var found replica.LocalEntry
		if err := c.store.Lookup(key, &found); err != nil {
			return err
		}
		found.Key = key
		if err := c.model.checkEntry(c.role, &found.Entry); err != nil {
			return violationError{err}
		}
		c.entries[key] = found.Entry
	}
	return nil
}

// compareWithLookups requires that a source of records has exactly those of the lookups. It may
// omit the tombstones if hidesTombstones is set.
func (c *checker) compareWithLookups(source string, records []record.KeyVersion, hidesTombstones bool) error {
	versions := map[string]record.Version{}
	for _, r := range records {
		if _, isRepeated := versions[r.Key]; isRepeated || c.entries[r.Key].Version != r.Version {
			return newViolation("%s has version %s of key %q, but a lookup has %s",
				source, r.Version, r.Key, c.entries[r.Key].Version)
		}
		versions[r.Key] = r.Version
	}
	for key, entry := range c.entries {
		if versions[key] != entry.Version && (!hidesTombstones || !entry.Tombstone) {
			return newViolation("%s lacks version %s of key %q, which a lookup has", source, entry.Version, key)
		}
	}
	return nil
}

// checkQuery asks as the peer would, so that the slot table answers where it can.
func (c *checker) checkQuery() error {
	request := &replica.QueryRequest{}
	err := c.peer.LookupAll(c.keys, func(index int, known *replica.LocalEntry) {
		request.Keys = append(request.Keys, record.KeyVersion{Key: c.keys[index], Version: known.Version})
		request.SlotDigests = append(request.SlotDigests, known.SlotDigest)
	})
	if err != nil {
		return err
	}
	reply, err := c.store.Query(c.ctx, request)
	if err != nil {
		return err
	}
	for index, known := range request.Keys {
		isVote := !slices.ContainsFunc(reply.Differences, func(d replica.Difference) bool { return d.Index == index })
		if entry := c.entries[known.Key]; isVote && (entry.Version != known.Version || !entry.IsVote()) {
			return newViolation("a query has a vote for version %s of key %q, but a lookup has %+v",
				known.Version, known.Key, entry)
		}
	}
	return nil
}

// checkVersionIndex checks what anti-entropy compares.
func (c *checker) checkVersionIndex() error {
	scan, err := c.store.Scan(c.ctx, &replica.ScanRequest{Range: record.AllVersions})
	if err != nil {
		return err
	}
	if err := c.compareWithLookups("a scan", scan.Keys, false); err != nil {
		return err
	}
	var expected, summed record.Digest
	for _, r := range scan.Keys {
		expected = expected.Add(record.HashRecord(r.Key, r.Version))
	}
	reply, err := c.store.Summarize(c.ctx, &replica.SummarizeRequest{
		Ranges: []record.VersionRange{record.AllVersions}, Split: 16,
	})
	if err != nil {
		return err
	}
	for _, summary := range reply.Summaries {
		summed = summed.Add(summary.Digest)
	}
	status, err := c.store.GetStatus(c.ctx, &replica.StatusRequest{})
	if err == nil && (summed != expected || status.Digest != expected) {
		return newViolation("the records have the digest %s, but the ranges have %s and the status has %s",
			expected, summed, status.Digest)
	}
	return err
}

func (c *checker) checkListing() error {
	reply, err := c.store.List(c.ctx, &replica.ListRequest{Prefix: keyPrefix, Limit: len(c.keys) + 1})
	if err != nil {
		return err
	}
	var listed []record.KeyVersion
	for _, entry := range reply.Entries {
		listed = append(listed, entry.KeyVersion())
	}
	return c.compareWithLookups("a listing", listed, true)
}

// checkContent reads the content of each record that was not marked as damaged at its lookup.
func (c *checker) checkContent() error {
	for _, key := range c.keys {
		entry := c.entries[key]
		if !entry.IsLive() || entry.Damaged {
			continue
		}
		content, err := c.readContent(&entry.Record)
		if errors.Is(err, replica.ErrDamaged) || errors.Is(err, replica.ErrGone) {
			err = c.checkFailedRead(key, err)
		} else if err == nil {
			err = c.compareContent("a read", &entry.Record, content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) readContent(r *record.Record) (content []byte, err error) {
	if len(r.Blobs) == 0 {
		reply, err := c.store.ReadBody(c.ctx, &replica.ReadBodyRequest{KeyVersion: r.KeyVersion(), Length: r.Size})
		if err != nil {
			return nil, err
		}
		return reply.Data, nil
	}
	for _, blob := range r.Blobs {
		for offset := int64(0); offset < blob.Size; offset += replica.BlobChunkSize {
			reply, err := c.store.ReadBlob(c.ctx, &replica.ReadBlobRequest{
				ID: blob.ID, Offset: offset, Length: min(replica.BlobChunkSize, blob.Size-offset),
			})
			if err != nil {
				return nil, err
			}
			content = append(content, reply.Data...)
		}
	}
	return content, nil
}

func (c *checker) compareContent(source string, r *record.Record, content []byte) error {
	if w, _ := c.model.findWrite(r.Key, r.Version); !bytes.Equal(w.content, content) {
		return newViolation("%s has wrong bytes for version %s of key %q", source, r.Version, r.Key)
	}
	return nil
}

// checkFailedRead requires that key, whose content a read has missed, no longer counts.
func (c *checker) checkFailedRead(key string, cause error) error {
	if c.role == roleVoter && !c.allowsUnmarkedDamage {
		return newViolation("key %q was a vote without its content: %w", key, cause)
	}
	var found replica.LocalEntry
	if err := c.store.Lookup(key, &found); err != nil {
		return err
	}
	if !found.Damaged && c.store.Err() == nil {
		return newViolation("key %q is not marked as damaged after a failed read: %w", key, cause)
	}
	return nil
}

// checkFetch checks what a peer copies during a catch-up.
func (c *checker) checkFetch() error {
	reply, err := c.store.Fetch(c.ctx, &replica.FetchRequest{Range: &record.AllVersions})
	if err != nil {
		return err
	}
	var fetched []record.KeyVersion
	for _, item := range reply.Items {
		fetched = append(fetched, item.KeyVersion())
		if err := c.model.checkEntry(c.role, &item.Entry); err != nil {
			return violationError{err}
		}
		if !item.Damaged && len(item.Blobs) == 0 {
			if err := c.compareContent("a fetch", &item.Record, item.Body); err != nil {
				return err
			}
		}
	}
	return c.compareWithLookups("a fetch", fetched, false)
}
