package catalog

import (
	"context"
	"iter"
	"slices"
	"strings"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// ListedVersion is an object or a delete marker.
type ListedVersion struct {
	Object
	IsLatest bool
}

// ListVersions returns one page of versions, ordered by key and then from the newest to the oldest. If afterID is set,
// the page includes the older versions of options.StartAfter. That version need not exist.
func (c *Catalog) ListVersions(ctx context.Context, caller *Caller, bucket string, options ListOptions, afterID VersionID) (*Page[ListedVersion], error) {
	needed := permissionProbe
	needed.anyOf |= RightListVersions
	result, err := c.readAuthorized(ctx, caller, bucket, needed.on(options.Prefix), nil)
	if err == nil && !result.bucket.isVersioned() {
		var page *Page[ListedVersion]
		if page, err = c.listNullVersions(ctx, caller, bucket, options); err != nil {
			return nil, err
		}
		// Versioning may have begun during that listing, and have moved an object to the history.
		if result, err = c.readAuthorized(ctx, caller, bucket, needed.on(options.Prefix), nil); err == nil && !result.bucket.isVersioned() {
			return page, nil
		}
	}
	if err != nil {
		return nil, err
	} else if err := c.checkRight(ctx, caller, bucket, permissionListVersions.on(options.Prefix)); err != nil {
		return nil, err
	}
	page := &Page[ListedVersion]{}
	if options.Limit <= 0 || len(options.Prefix) > MaxObjectKeySize {
		return page, nil
	}
	root := getObjectKey(result.scope, "")
	scan := versionScan{
		Catalog: c, caller: caller, consistency: result.consistency, needsFinalRecords: true,
		prefix: root + options.Prefix, delimiter: options.Delimiter, pageSize: min(options.Limit, batchSize) + 1,
	}
	start := versionPosition{key: root + options.StartAfter, afterID: afterID}
	if commonPrefix := options.getCommonPrefix(options.StartAfter); commonPrefix != "" {
		start = versionPosition{key: record.GetPrefixEnd(root + commonPrefix)}
	} else if afterID.IsZero() {
		start.key = getNextKey(start.key)
	}
	if err := scan.fillPage(ctx, page, start, len(root)); err != nil || len(page.Items)+len(page.CommonPrefixes) == 0 {
		return page, err
	}
	if first := page.Items; len(first) > 0 && first[0].Key == options.StartAfter {
		if first[0].IsLatest, err = scan.isLatest(ctx, start.key, first[0].VersionID); err != nil {
			return nil, err
		}
	}
	return page, c.confirmObjects(ctx, caller, bucket, result)
}

// listNullVersions is ListVersions in an unversioned bucket.
func (c *Catalog) listNullVersions(ctx context.Context, caller *Caller, bucket string, options ListOptions) (*Page[ListedVersion], error) {
	objects, err := c.ListObjects(ctx, caller, bucket, options)
	if err != nil {
		return nil, err
	}
	page := &Page[ListedVersion]{CommonPrefixes: objects.CommonPrefixes, Truncated: objects.Truncated, Last: objects.Last}
	for _, object := range objects.Items {
		object.VersionID = NullVersion
		page.Items = append(page.Items, ListedVersion{Object: object, IsLatest: true})
	}
	return page, nil
}

// versionScan merges the listings of the objects and of the history under prefix, which is the start of a record's key.
type versionScan struct {
	*Catalog
	caller            *Caller
	consistency       quorum.Consistency
	needsFinalRecords bool
	prefix, delimiter string
	pageSize          int
}

// versionPosition is the start of key, or its first version below afterID.
type versionPosition struct {
	key     string
	afterID VersionID
}

// scannedVersion is a version of the object with key, or without a record a common prefix.
type scannedVersion struct {
	key string
	keyVersion
}

// fillPage sets page to the entries from start on. rootLength bytes of a record's key precede the object's key.
//
// A version is dated after all that exist. So two with ascending times never existed together: the scan has overlapped the
// removal of the older one, and is repeated. Only a wrongly dated version can appear like that twice, and it is then listed.
func (s *versionScan) fillPage(ctx context.Context, page *Page[ListedVersion], start versionPosition, rootLength int) error {
	type versionName struct {
		key string
		id  VersionID
	}
	misordered := map[versionName]bool{}
	for range maxReadAttempts {
		if err := s.scanPage(ctx, page, start, rootLength); err != nil {
			return err
		}
		knownCount := len(misordered)
		for index := 1; index < len(page.Items); index++ {
			if newer, older := &page.Items[index-1], &page.Items[index]; newer.Key == older.Key && !older.Modified.Before(newer.Modified) {
				misordered[versionName{older.Key, older.VersionID}] = true
			}
		}
		if len(misordered) == knownCount {
			return nil
		}
	}
	return errKeyContended
}

// scanPage is one attempt of fillPage.
func (s *versionScan) scanPage(ctx context.Context, page *Page[ListedVersion], start versionPosition, rootLength int) error {
	*page = Page[ListedVersion]{Items: make([]ListedVersion, 0, min(s.pageSize, 64))}
	for scanned, err := range s.scanVersions(ctx, start) {
		if err != nil {
			return err
		}
		if page.Truncated = len(page.Items)+len(page.CommonPrefixes) == s.pageSize-1; page.Truncated {
			return nil
		}
		key := scanned.key[rootLength:]
		if scanned.Record == nil {
			page.CommonPrefixes, page.Last = append(page.CommonPrefixes, key), key
			continue
		}
		object, err := scanned.decode()
		if err != nil {
			return err
		}
		object.Parts, object.Attributes = nil, Attributes{}
		page.Items, page.Last = append(page.Items, ListedVersion{Object: *object, IsLatest: key != page.Last}), key
	}
	return nil
}

// isLatest reports whether the newest version of objectKey has id.
func (s versionScan) isLatest(ctx context.Context, objectKey string, id VersionID) (bool, error) {
	s.prefix, s.delimiter, s.pageSize = objectKey, "", 1
	for newest, err := range s.scanVersions(ctx, versionPosition{key: objectKey}) {
		return err == nil && newest.key == objectKey && newest.id == id.version, err
	}
	return false, nil
}

// scanVersions yields the entries from start on. An error is the last thing that it yields.
func (s *versionScan) scanVersions(ctx context.Context, start versionPosition) iter.Seq2[scannedVersion, error] {
	return func(yield func(scannedVersion, error) bool) {
		grouping, lastPrefix := replica.ListRequest{Prefix: s.prefix, Delimiter: s.delimiter}, ""
		for position := start; position.key != ""; {
			entries, next, err := s.readStep(ctx, position)
			if err != nil {
				yield(scannedVersion{}, err)
				return
			}
			for _, entry := range entries {
				if commonPrefix := grouping.GetCommonPrefix(entry.key); commonPrefix != "" {
					if commonPrefix == lastPrefix {
						continue
					}
					entry, lastPrefix = scannedVersion{key: commonPrefix}, commonPrefix
				}
				if !yield(entry, nil) {
					return
				}
			}
			if position = next; lastPrefix != "" && strings.HasPrefix(next.key, lastPrefix) {
				position = versionPosition{key: record.GetPrefixEnd(lastPrefix)}
			}
		}
	}
}

// readStep returns the entries that one page of each key space covers, and the position after them, which is zero at the end.
func (s *versionScan) readStep(ctx context.Context, start versionPosition) (entries []scannedVersion, next versionPosition, err error) {
	options := quorum.ListOptions{Prefix: s.prefix, Start: start.key, Limit: s.pageSize, NeedsFinalRecords: s.needsFinalRecords, IncludesPending: true}
	if record.IsHistoryDelimiter(s.delimiter) {
		options.Delimiter = s.delimiter
	}
	objects, err := s.listPage(ctx, s.caller, s.consistency, options)
	if err != nil {
		return nil, next, err
	}
	options.Prefix, options.Start, options.IncludesPending = record.GetHistoryPrefix(s.prefix), record.GetHistoryPrefix(start.key), false
	if !start.afterID.IsZero() {
		options.Start = getNextKey(record.GetHistoryKey(start.key, start.afterID.version))
	}
	history, err := s.listPage(ctx, s.caller, s.consistency, options)
	if err != nil {
		return nil, next, err
	}
	objectEntries, historyEntries := convertPage(objects), convertPage(history)
	if objects.Truncated {
		next = versionPosition{key: getNextKey(objectEntries[len(objectEntries)-1].key)}
	}
	if history.Truncated {
		if last := historyEntries[len(historyEntries)-1]; next.key == "" || last.key < next.key {
			next = versionPosition{key: last.key, afterID: newVersionID(last.id)}
		}
	}
	entries = slices.DeleteFunc(mergeEntries(objectEntries, historyEntries), func(entry scannedVersion) bool {
		return entry.precedes(start) || next.key != "" && !entry.precedes(next)
	})
	return entries, next, nil
}

func (v *scannedVersion) precedes(position versionPosition) bool {
	return v.key < position.key || v.key == position.key && !position.afterID.IsZero() && !v.id.Less(position.afterID.version)
}

// convertPage returns the records and common prefixes of a page from either key space, in order.
func convertPage(page *quorum.Page) []scannedVersion {
	entries := make([]scannedVersion, 0, len(page.Records)+len(page.CommonPrefixes))
	addEntry := func(key string, source *record.Record) {
		entry := scannedVersion{key: key, keyVersion: keyVersion{Record: source}}
		if key[0] == record.HistoryKeySpace {
			if entry.key, entry.id = record.SplitHistoryKey(key); source == nil {
				entry.id = record.Version{}
			}
		}
		entries = append(entries, entry)
	}
	for index := range page.Records {
		addEntry(page.Records[index].Key, &page.Records[index])
	}
	for _, commonPrefix := range page.CommonPrefixes {
		addEntry(commonPrefix, nil)
	}
	if len(page.CommonPrefixes) > 0 {
		slices.SortStableFunc(entries, func(a, b scannedVersion) int { return strings.Compare(a.key, b.key) })
	}
	return entries
}

// mergeEntries overlays each record in objects on the entries of its key in history.
func mergeEntries(objects, history []scannedVersion) []scannedVersion {
	merged := make([]scannedVersion, 0, len(objects)+len(history))
	var versions keyHistory
	for _, object := range objects {
		for versions = versions[:0]; len(history) > 0 && history[0].key <= object.key; history = history[1:] {
			if history[0].key < object.key {
				merged = append(merged, history[0])
			} else if history[0].Record != nil {
				versions = append(versions, history[0].keyVersion)
			}
		}
		if object.Record == nil {
			merged = append(merged, object)
			continue
		}
		versions = versions.overlay(object.Record)
		for _, version := range versions {
			merged = append(merged, scannedVersion{object.key, version})
		}
	}
	return append(merged, history...)
}
