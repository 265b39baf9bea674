package bench

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"

	"plenum/internal/bench/dataset"
)

func escapeQueryValue(value string) string {
	return strings.ReplaceAll(url.QueryEscape(value), "+", "%20")
}

// listKeys lists up to maxKeys prefilled keys from a uniformly chosen index, and verifies each key and size.
func (worker *worker) listKeys(maxKeys uint64) error {
	keys, keyCount := worker.model.dataset, worker.model.keyCount
	first := rand.Uint64N(keyCount - min(keyCount, maxKeys) + 1)
	query := fmt.Sprintf("list-type=2&max-keys=%d&prefix=%s", maxKeys, escapeQueryValue(keys.GetKeyPrefix()))
	if first > 0 {
		query += "&start-after=" + escapeQueryValue(keys.GetKey(first-1))
	}
	return worker.verifyListing(query, "Contents", min(maxKeys, keyCount-first), maxKeys, func(position uint64, entry []byte) error {
		key, _ := findElement(entry, "Key")
		size, _ := findElement(entry, "Size")
		worker.scratch = strconv.AppendInt(worker.scratch[:0], keys.GetSize(first+position), 10)
		if index, ok := keys.ParseKey(key); !ok || index != first+position || string(size) != string(worker.scratch) {
			return worker.newWrongAnswer("entry %d is %s of %s bytes, expected %s of %s", position, key, size, keys.GetKey(first+position), worker.scratch)
		}
		return nil
	})
}

// listRows lists the rows of a uniformly chosen plane with a delimiter: up to 100 prefixes that cover 10,000 keys.
func (worker *worker) listRows() error {
	keys, keyCount := worker.model.dataset, worker.model.keyCount
	first := rand.Uint64N(keyCount) / dataset.PlaneKeyCount * dataset.PlaneKeyCount
	rowCount := (min(keyCount-first, dataset.PlaneKeyCount) + dataset.RowKeyCount - 1) / dataset.RowKeyCount
	query := "delimiter=%2F&list-type=2&prefix=" + escapeQueryValue(path.Dir(path.Dir(keys.GetKey(first)))+"/")
	return worker.verifyListing(query, "CommonPrefixes", rowCount, dataset.PlaneKeyCount/dataset.RowKeyCount, func(position uint64, entry []byte) error {
		prefix, _ := findElement(entry, "Prefix")
		if expected := path.Dir(keys.GetKey(first+position*dataset.RowKeyCount)) + "/"; string(prefix) != expected {
			return worker.newWrongAnswer("common prefix %d is %s, expected %s", position, prefix, expected)
		}
		return nil
	})
}

// verifyListing passes the first expectedCount entries to verifyEntry. Up to maxCount may be present, because a
// larger prefill may have written more keys. S3 permits a short page if it is marked as truncated.
func (worker *worker) verifyListing(query, element string, expectedCount, maxCount uint64, verifyEntry func(position uint64, entry []byte) error) error {
	worker.beginBucketRequest(http.MethodGet, query)
	if err := worker.performRequest(); err != nil {
		return err
	}
	worker.byteCount = int64(len(worker.document))
	var count uint64
	for entry, rest := findElement(worker.document, element); entry != nil; entry, rest = findElement(rest, element) {
		if count < expectedCount {
			if err := verifyEntry(count, entry); err != nil {
				return err
			}
		}
		count++
	}
	if count > maxCount || (count < expectedCount && worker.getElementText("IsTruncated") != "true") {
		return worker.newWrongAnswer("%d %s entries, expected %d", count, element, expectedCount)
	}
	return nil
}
