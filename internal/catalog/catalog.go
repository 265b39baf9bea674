// Package catalog stores buckets, objects, multipart uploads and access keys as
// replicated records, and authorizes every operation on them.
package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	defaultUploadExpiry = 7 * 24 * time.Hour
	// batchSize bounds the records in one request of a scan or a cleanup.
	batchSize = 1000
)

// Options configures a Catalog. Only the root credentials are required.
type Options struct {
	RootAccessKeyID, RootSecret string
	// IsRootKeyCurrent reports whether the cluster still uses this node's root key. It fails while too few
	// members have been heard to tell. Nil means that the key is current.
	IsRootKeyCurrent func(ctx context.Context) (bool, error)
	// UploadExpiry is the age at which an unfinished multipart upload is aborted.
	UploadExpiry time.Duration
	Now          func() time.Time
	// Random must be unpredictable outside tests: it generates secrets.
	Random io.Reader
	Logger *slog.Logger
}

// Catalog is one node's access to the S3 data model.
//
// The quorum layer offers registers, not compare-and-swap, so no operation here
// rewrites a record on the strength of having read it. A change that must lose
// to any concurrent write takes a version derived from the one that it read.
type Catalog struct {
	coordinator *quorum.Coordinator
	options     Options
	accessKeys  sync.Map // From ID to *cachedAccessKey.
	corsRules   sync.Map // From bucket name to *cachedCORS.
	randomMutex sync.Mutex
}

// New returns a catalog that reads and writes through coordinator.
func New(coordinator *quorum.Coordinator, options Options) *Catalog {
	options.UploadExpiry = cmp.Or(options.UploadExpiry, defaultUploadExpiry)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.Random == nil {
		options.Random = rand.Reader
	}
	return &Catalog{coordinator: coordinator, options: options}
}

// getTimestamp returns the wall-clock time at the precision that records keep.
func (c *Catalog) getTimestamp() time.Time { return time.Unix(c.options.Now().Unix(), 0).UTC() }

func (c *Catalog) readRandom(size int) []byte {
	c.randomMutex.Lock()
	defer c.randomMutex.Unlock()
	random := make([]byte, size)
	if _, err := io.ReadFull(c.options.Random, random); err != nil {
		panic(fmt.Errorf("read Options.Random: %w", err))
	}
	return random
}

// readRecords returns the values of keys at quorum, without authorization.
func (c *Catalog) readRecords(ctx context.Context, keys ...string) ([]quorum.Value, error) {
	values := make([]quorum.Value, len(keys))
	_, err := c.coordinator.Read(ctx, quorum.ConsistencyQuorum, keys, values)
	return values, err
}

// writeRecord stamps and writes one record, without authorization.
func (c *Catalog) writeRecord(ctx context.Context, written record.Record) error {
	write, err := c.coordinator.BeginWrite(ctx, []string{written.Key}, nil)
	if err != nil {
		return err
	}
	return write.Commit(ctx, nil, newItems(written))
}

// deleteVersions deletes exactly these stamped versions: any later write to one
// of the keys survives, even if it is concurrent.
func (c *Catalog) deleteVersions(ctx context.Context, records ...record.Record) error {
	for len(records) > 0 {
		batch := records[:min(len(records), batchSize)]
		records = records[len(batch):]
		items := make([]replica.Item, len(batch))
		for index, deleted := range batch {
			items[index].Record = record.Record{Key: deleted.Key, Version: deleted.Version.WithOutcome(outcomeDeleted), Tombstone: true}
		}
		write, err := c.coordinator.BeginWrite(ctx, nil, nil)
		if err != nil {
			return err
		}
		if err := write.Commit(ctx, nil, items); err != nil {
			return err
		}
	}
	return nil
}

func newItems(written record.Record) []replica.Item {
	return []replica.Item{{Entry: replica.Entry{Record: written}}}
}
