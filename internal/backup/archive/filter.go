package archive

import (
	"fmt"
	"slices"
	"strings"

	"plenum/internal/catalog"
	"plenum/internal/export"
	"plenum/internal/record"
)

// Filter selects the records to back up or to restore. The zero Filter selects all that a backup can have.
type Filter struct {
	// Include selects everything if it is empty. Exclude overrides it.
	Include, Exclude []export.Selection
	// OmitsHistory leaves out noncurrent versions and delete markers.
	OmitsHistory bool
}

// ParseSelections parses a list of BUCKET[/PREFIX].
func ParseSelections(texts []string) (selections []export.Selection, _ error) {
	for _, text := range texts {
		selection := export.ParseSelection(text)
		if err := catalog.ValidateBucketName(selection.Bucket); err != nil {
			return nil, fmt.Errorf("expected BUCKET[/PREFIX], got %.100q: %w", text, err)
		} else if strings.Contains(selection.KeyPrefix, "*") {
			return nil, fmt.Errorf("%.100q: a prefix has no wildcard; it covers every key that starts with it", text)
		}
		selections = append(selections, selection)
	}
	return selections, nil
}

// Selects reports whether f selects the record with recordKey. A bucket and its settings go with any of its objects.
func (f *Filter) Selects(recordKey string) bool {
	key, isBackedUp := catalog.ParseBackupKey(recordKey)
	isIncluded := len(f.Include) == 0 || slices.ContainsFunc(f.Include, func(s export.Selection) bool {
		return s.Includes(key.Bucket, key.ObjectKey) || key.ObjectKey == "" && s.Bucket == key.Bucket
	})
	return isBackedUp && isIncluded && (!f.OmitsHistory || recordKey[0] != record.HistoryKeySpace) &&
		!slices.ContainsFunc(f.Exclude, func(s export.Selection) bool { return s.Includes(key.Bucket, key.ObjectKey) })
}

// MaySelectRange is true if f selects a record from firstKey to lastKey.
func (f *Filter) MaySelectRange(firstKey, lastKey string) bool {
	return len(f.Include) == 0 || slices.ContainsFunc(f.Include, func(s export.Selection) bool {
		return slices.ContainsFunc(catalog.GetBackupKeyPrefixes(s.Bucket, s.KeyPrefix), func(prefix string) bool {
			return prefix <= lastKey && firstKey < record.GetPrefixEnd(prefix)
		})
	})
}

// String describes f, and is equal for two filters only if they are.
func (f *Filter) String() string {
	text := "all buckets"
	if len(f.Include) > 0 {
		text = strings.Trim(fmt.Sprintf("%q", f.Include), "[]")
	}
	if len(f.Exclude) > 0 {
		text += " except " + strings.Trim(fmt.Sprintf("%q", f.Exclude), "[]")
	}
	if f.OmitsHistory {
		text += " without noncurrent versions"
	}
	return text
}
