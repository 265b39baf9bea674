package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"plenum/internal/bench/dataset"
	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/store"
	"plenum/internal/wire"
)

type scanResult struct {
	// RecordCount and SHA256 cover the keys, versions, metadata and content of all live records
	// but the barriers. They use neither the version index nor the stored digests.
	RecordCount uint64
	SHA256      string
	// Error, unless empty, says how the store differs from the history.
	Error string
}

// runScan stops the cluster, and has each server read its whole store.
func (m *machine) runScan(ctx context.Context) {
	isExpired := m.hasExpiryRule(ctx)
	if isExpired && m.server != nil {
		m.exitOnError(m.pollStatus(ctx, waitTimeout, checkExpired))
	}
	m.waitUntilSettled(ctx)
	m.stopCluster(ctx)
	started := time.Now()
	var own scanResult
	if m.server != nil {
		own = m.history.scanStore(ctx, m.settings.Storage.DataDirectory, isExpired)
	}
	m.startOwnNode(ctx)
	v := judgeScans(exchangeValues(ctx, m, own)[:len(m.addresses)])
	v.addFigure("%.0f s", time.Since(started).Seconds())
	m.printVerdict(v)
}

func judgeScans(results []scanResult) *verdict {
	v := &verdict{name: "scan"}
	v.addFigure("%d stores, the first with %d records and SHA-256 %.16s", len(results), results[0].RecordCount, results[0].SHA256)
	for member, result := range results {
		if result.Error != "" {
			v.addWrongAnswers(fmt.Sprintf("member %d: %s", member, result.Error))
		} else if result != results[0] {
			v.addWrongAnswers(fmt.Sprintf("member %d has %d records and SHA-256 %.16s", member, result.RecordCount, result.SHA256))
		}
	}
	return v
}

// scanStore hashes a stopped node's records in key order, and compares its objects with the history.
func (h history) scanStore(ctx context.Context, directory string, isExpired bool) (result scanResult) {
	expectedCounts := map[*dataset.Dataset]uint64{
		tileObjects: h.cycleCount * tileCount, expiringObjects: h.cycleCount * expiringCount, keptObjects: 2 * pageLength, deletedObjects: 0,
	}
	if isExpired {
		expectedCounts[expiringObjects] = 0
	}
	counts := map[*dataset.Dataset]uint64{}
	var content bytes.Buffer
	var encoded []byte
	hash := sha256.New()
	err := store.Walk(ctx, store.Options{Directory: directory}, "", func(source *record.Record, reader io.Reader) error {
		content.Reset()
		if _, err := content.ReadFrom(reader); err != nil {
			return err
		}
		if source.Key[0] == record.ObjectKeySpace {
			bucket, object, err := catalog.DecodeObject(source)
			if err != nil || bucket == barrierBucket {
				return err
			}
			objects, err := h.checkObject(object, content.Bytes())
			if err != nil {
				return fmt.Errorf("key %q at version %s: %w", source.Key, source.Version, err)
			}
			counts[objects]++
		}
		encoded = wire.Append(encoded[:0], source)
		hash.Write(encoded)
		hash.Write(content.Bytes())
		result.RecordCount++
		return nil
	})
	for objects, expected := range expectedCounts {
		if err == nil && counts[objects] != expected {
			err = fmt.Errorf("found %d objects under %s, expected %d", counts[objects], objects.GetKeyPrefix(), expected)
		}
	}
	result.SHA256, result.Error = hex.EncodeToString(hash.Sum(nil)), describeError(err)
	return result
}

// checkObject returns the data set of the history that object belongs to, or nil. It
// accepts generations above the history's, which plenum bench writes.
func (h history) checkObject(object *catalog.Object, content []byte) (*dataset.Dataset, error) {
	var generation uint64
	for _, header := range object.Headers {
		if header.Name == dataset.GenerationHeader {
			generation, _ = strconv.ParseUint(header.Value, 10, 64) // A malformed value fails the comparison below.
		}
	}
	key := []byte(object.Key)
	for _, objects := range []*dataset.Dataset{tileObjects, expiringObjects, keptObjects, deletedObjects} {
		index, ok := objects.ParseKey(key)
		if !ok {
			continue
		}
		if objects == tileObjects && generation == 0 && h.isOverwritten(index) {
			return nil, errors.New("the overwrite is missing")
		}
		expected := objects.GetBody(index, generation)
		if int64(len(content)) != expected.Size || !expected.MatchesAt(content, 0) || md5.Sum(content) != object.MD5 {
			return nil, fmt.Errorf("the body or its MD5 differs from generation %d", generation)
		}
		return objects, nil
	}
	return nil, nil
}
