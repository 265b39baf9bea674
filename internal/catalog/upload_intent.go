package catalog

import (
	"context"
	"encoding/hex"
	"strings"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// abortIntentSuffix ends the key of an abortIntent, and no key of an expiryIntent.
const abortIntentSuffix = "-upload"

type abortState uint8

const (
	abortPending abortState = iota
	abortApproved
	abortCanceled
)

// abortIntent precedes the expiry of an open upload. An upload has no promises, so its tombstone cannot be canceled like
// that of an object. Instead the sweeper approves the intent after it has read the rules, a change of the rules cancels
// it, and quorum.CommitFinal makes them agree. Whoever finds it approved deletes the upload before it removes the intent.
type abortIntent struct {
	upload record.KeyVersion
	state  abortState
}

func (i *abortIntent) Code(c *wire.Codec) {
	i.upload.Code(c)
	wire.Int(c, &i.state)
}

func isAbortIntent(key string) bool { return strings.HasSuffix(key, abortIntentSuffix) }

func isResolvedAbortIntent(source *record.Record) bool {
	var intent abortIntent
	return decodeMetadata(source, &intent) == nil && intent.state != abortPending
}

// abortWithIntent deletes upload, unless the rules of scope are no longer rules, which is nil for a scope without any.
func (c *Catalog) abortWithIntent(ctx context.Context, scope string, rules *lifecycle, upload record.KeyVersion) error {
	key := getIntentPrefix(scope) + hex.EncodeToString(c.readRandom(intentIDSize)) + abortIntentSuffix
	intent := abortIntent{upload: upload}
	if err := c.writeRecords(ctx, new(Caller), record.Record{Key: key, Metadata: encodeMetadata(&intent)}); err != nil {
		return err
	}
	current, err := c.readRecords(ctx, lifecycleSpace+scope)
	if err != nil {
		return err
	}
	intent.state = abortCanceled
	if rules == nil && !current[0].IsLive() || rules != nil && current[0].Version == rules.source.Version {
		intent.state = abortApproved
	}
	return c.resolveAbortIntent(ctx, key, intent)
}

// cancelAbortIntent ensures that the abort of source has taken effect, or never will.
func (c *Catalog) cancelAbortIntent(ctx context.Context, source *record.Record) error {
	var intent abortIntent
	if err := decodeMetadata(source, &intent); err != nil {
		return err
	}
	intent.state = abortCanceled
	return c.resolveAbortIntent(ctx, source.Key, intent)
}

// resolveAbortIntent commits intent unless key has a final state, executes the final state, and removes key.
func (c *Catalog) resolveAbortIntent(ctx context.Context, key string, intent abortIntent) error {
	proposed := record.Record{Key: key, Metadata: encodeMetadata(&intent)}
	final, err := c.coordinator.CommitFinal(ctx, quorum.FinalWrite{Record: proposed, IsFinal: isResolvedAbortIntent})
	if err != nil || !final.IsLive() {
		return err
	}
	if err := decodeMetadata(final, &intent); err != nil {
		return err
	}
	if intent.state == abortApproved {
		if err := c.deleteVersions(ctx, new(Caller), record.Record{Key: intent.upload.Key, Version: intent.upload.Version}); err != nil {
			return err
		}
	}
	return c.deleteVersions(ctx, new(Caller), *final)
}
