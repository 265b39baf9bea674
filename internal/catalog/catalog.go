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
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"plenum/internal/quorum"
)

const (
	defaultUploadExpiry = 7 * 24 * time.Hour
	// batchSize bounds the records in one request of a scan or a cleanup.
	batchSize = 1000
)

// Options configures a Catalog. Only the root credentials are required.
type Options struct {
	// RootKeys has the root key, and during a rotation the secondary one.
	RootKeys []RootKey
	// UploadExpiry is the age at which an unfinished multipart upload is aborted.
	UploadExpiry time.Duration
	// LifecycleDay is the length of a day in lifecycle rules, in whole seconds. Only tests shorten it.
	LifecycleDay time.Duration
	Now          func() time.Time
	// Random must be unpredictable outside tests: it generates secrets.
	Random io.Reader
	Logger *slog.Logger
}

// Catalog is one node's access to the S3 data model.
//
// Objects and buckets have conditional writes. No operation rewrites any other record
// on the strength of having read it: a deletion that must lose to any concurrent write
// takes a version derived from the one that it read.
type Catalog struct {
	coordinator       *quorum.Coordinator
	options           Options
	getClusterVersion func() int
	accessKeys        sync.Map // From ID to *cachedAccessKey.
	corsRules         sync.Map // From bucket name to *cachedCORS.
	effectivePolicies sync.Map // From the key of a policy record to *effectivePolicy.
	// knownRecords maps a key to a *record.Record; see getKnown. Writers hold knownMutex.
	knownRecords sync.Map
	knownMutex   sync.Mutex
	randomMutex  sync.Mutex
	// lifecycles is indexed by scope. Its writer holds lifecycleLock.
	lifecycles    atomic.Pointer[map[string]*lifecycle]
	lifecycleLock *semaphore.Weighted
	expiredCount  atomic.Uint64
	// activeIntents has the key of each expiryIntent whose batch this process is running.
	activeIntents sync.Map
	// intentCancellations is indexed by the key of an expiryIntent.
	intentCancellations singleflight.Group
	// These have the cause of a stall, or nil.
	expiryFailure, deferredExpiryFailure atomic.Pointer[string]
}

// New returns a catalog that reads and writes through coordinator.
func New(coordinator *quorum.Coordinator, options Options) *Catalog {
	options.UploadExpiry = cmp.Or(options.UploadExpiry, defaultUploadExpiry)
	options.LifecycleDay = cmp.Or(options.LifecycleDay, 24*time.Hour)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.Random == nil {
		options.Random = rand.Reader
	}
	return &Catalog{coordinator: coordinator, options: options, getClusterVersion: coordinator.GetClusterVersion, lifecycleLock: semaphore.NewWeighted(1)}
}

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
