package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"
	"strings"

	"plenum/internal/bench/dataset"
	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/store"
	"plenum/internal/wire"
)

type scanResult struct {
	// RecordCount and SHA256 cover the keys, versions, metadata and content of all
	// live records. They use neither the version index nor the stored digests.
	RecordCount uint64 `json:"record_count"`
	SHA256      string `json:"sha256"`
	// TinyCount and TileCount count the objects of the history, all of them verified.
	TinyCount uint64 `json:"tiny_count"`
	TileCount uint64 `json:"tile_count"`
}

func scanStore(ctx context.Context, t target) (any, error) {
	var result scanResult
	var content bytes.Buffer
	var encoded []byte
	hash := sha256.New()
	err := store.Walk(ctx, store.Options{Directory: t.settings.Storage.DataDirectory}, "", func(source *record.Record, reader io.Reader) error {
		content.Reset()
		if _, err := content.ReadFrom(reader); err != nil {
			return err
		}
		encoded = wire.Append(encoded[:0], source)
		hash.Write(encoded)
		hash.Write(content.Bytes())
		if result.RecordCount++; source.Key[0] != record.ObjectKeySpace {
			return nil
		}
		return t.history.checkObject(source, content.Bytes(), &result)
	})
	if err != nil {
		return nil, err
	}
	if tiny, tiles := t.history.cycleCount*tinyCount, t.history.cycleCount*baseTileCount; result.TinyCount != tiny || result.TileCount != tiles {
		return nil, fmt.Errorf("found %d tiny objects and %d tiles; expected %d and %d", result.TinyCount, result.TileCount, tiny, tiles)
	}
	result.SHA256 = hex.EncodeToString(hash.Sum(nil))
	return result, nil
}

// checkObject counts an object of the history in result. It accepts generations
// above the history's, which plenum bench writes.
func (h history) checkObject(source *record.Record, content []byte, result *scanResult) error {
	bucket, object, err := catalog.DecodeObject(source)
	if err != nil || bucket != bucketName {
		return err
	}
	if strings.HasPrefix(object.Key, deletedObjects.GetKeyPrefix()) {
		return fmt.Errorf("deleted key %q is live at version %s", object.Key, source.Version)
	}
	var generation uint64
	for _, header := range object.Headers {
		if header.Name == dataset.GenerationHeader {
			generation, _ = strconv.ParseUint(header.Value, 10, 64) // A malformed value fails the comparison below.
		}
	}
	var expected dataset.Body
	if index, ok := tinyObjects.ParseKey([]byte(object.Key)); ok {
		if generation == 0 && h.isOverwritten(index) {
			return fmt.Errorf("key %q lacks its overwrite", object.Key)
		}
		expected = tinyObjects.GetBody(index, generation)
		result.TinyCount++
	} else if index, ok := tileObjects.ParseKey([]byte(object.Key)); ok {
		expected = tileObjects.GetBody(index, generation)
		result.TileCount++
	} else {
		return nil
	}
	if int64(len(content)) != expected.Size || !expected.MatchesAt(content, 0) || md5.Sum(content) != object.MD5 {
		return fmt.Errorf("key %q: the body or its MD5 differs from generation %d", object.Key, generation)
	}
	return nil
}
