package catalog

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strconv"
	"strings"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// listPage lists one page and labels caller if it may be stale.
func (c *Catalog) listPage(ctx context.Context, caller *Caller, consistency quorum.Consistency, options quorum.ListOptions) (*quorum.Page, error) {
	page, err := c.coordinator.List(caller.labelContext(ctx), consistency, options)
	if err == nil && page.PossiblyStale {
		caller.PossiblyStale = true
	}
	return page, err
}

// scanPages yields the live records under prefix from start on, in batches that
// are not empty. An error is the last thing that it yields.
func (c *Catalog) scanPages(ctx context.Context, caller *Caller, consistency quorum.Consistency, prefix, start string) iter.Seq2[[]record.Record, error] {
	return func(yield func([]record.Record, error) bool) {
		for {
			page, err := c.listPage(ctx, caller, consistency, quorum.ListOptions{Prefix: prefix, Start: start, Limit: batchSize})
			if err != nil {
				yield(nil, err)
				return
			}
			if len(page.Records) == 0 {
				return
			}
			start = getNextKey(page.Records[len(page.Records)-1].Key)
			if !yield(page.Records, nil) || !page.Truncated {
				return
			}
		}
	}
}

// listAll returns all live records under prefix.
func (c *Catalog) listAll(ctx context.Context, caller *Caller, consistency quorum.Consistency, prefix string) ([]record.Record, error) {
	var all []record.Record
	for records, err := range c.scanPages(ctx, caller, consistency, prefix, "") {
		if err != nil {
			return nil, err
		}
		all = append(all, records...)
	}
	return all, nil
}

// getNextKey returns the smallest key above key.
func getNextKey(key string) string { return key + "\x00" }

// getCommonPrefix returns the common prefix that stands for key, or "".
func (o *ListOptions) getCommonPrefix(key string) string {
	if !strings.HasPrefix(key, o.Prefix) {
		return ""
	}
	return (&replica.ListRequest{Prefix: o.Prefix, Delimiter: o.Delimiter}).GetCommonPrefix(key)
}

// isDirectoryProbe reports whether o only asks if a directory exists, as clients do after a key was not found. With
// StartAfter, or a Prefix that ends within a name, a series of such answers would spell out a key.
func (o *ListOptions) isDirectoryProbe() bool {
	return o.Limit == 1 && o.StartAfter == "" && strings.HasSuffix(o.Prefix, "/")
}

// confirmListRight follows a read with permissionProbe, and returns nil if caller may list prefix.
func (c *Catalog) confirmListRight(ctx context.Context, caller *Caller, bucket, prefix string) error {
	pending, err := c.beginAuthorization(ctx, caller, bucket, permissionList.on(prefix))
	if err == nil && pending.denial != nil {
		_, err = c.readAndDecide(ctx, caller, &pending, nil)
	}
	return err
}

// ListObjects returns one page of objects and common prefixes. As in S3, a common
// prefix is listed only if it sorts after options.StartAfter. The right to read a
// directory's objects suffices to learn that it has none.
func (c *Catalog) ListObjects(ctx context.Context, caller *Caller, bucket string, options ListOptions) (*Page[Object], error) {
	needed := permissionList
	if options.isDirectoryProbe() {
		needed = permissionProbe
	}
	result, err := c.readAuthorized(ctx, caller, bucket, needed.on(options.Prefix), nil)
	if err != nil {
		return nil, err
	}
	page := &Page[Object]{}
	if options.Limit <= 0 || len(options.Prefix) > MaxObjectKeySize {
		return page, nil
	}
	root := getObjectKey(result.scope, "")
	start := getNextKey(root + options.StartAfter)
	if commonPrefix := options.getCommonPrefix(options.StartAfter); commonPrefix != "" {
		start = record.GetPrefixEnd(root + commonPrefix)
	}
	listed, err := c.listPage(ctx, caller, result.consistency, quorum.ListOptions{
		Prefix: root + options.Prefix, Start: start, Delimiter: options.Delimiter, Limit: min(options.Limit, batchSize), NeedsFinalRecords: true,
	})
	if err == nil && len(listed.Records)+len(listed.CommonPrefixes) > 0 {
		err = c.confirmObjects(ctx, caller, bucket, result)
		if err == nil && options.isDirectoryProbe() {
			err = c.confirmListRight(ctx, caller, bucket, options.Prefix)
		}
	}
	if err != nil {
		return nil, err
	}
	page.Truncated, page.Items = listed.Truncated, slices.Grow(page.Items, len(listed.Records))
	for index := range listed.Records {
		_, object, err := DecodeObject(&listed.Records[index])
		if err != nil {
			return nil, err
		}
		object.Parts, object.Attributes = nil, Attributes{}
		page.Items, page.Last = append(page.Items, *object), object.Key
	}
	for _, commonPrefix := range listed.CommonPrefixes {
		page.CommonPrefixes = append(page.CommonPrefixes, commonPrefix[len(root):])
		page.Last = max(page.Last, commonPrefix[len(root):])
	}
	return page, nil
}

// ListUploads returns one page of open uploads, ordered by key and then by ID. If
// afterUploadID is set, the page includes the later uploads of options.StartAfter.
func (c *Catalog) ListUploads(ctx context.Context, caller *Caller, bucket string, options ListOptions, afterUploadID string) (*Page[Upload], error) {
	result, err := c.readAuthorized(ctx, caller, bucket, permissionListUploads.on(options.Prefix), nil)
	if err != nil {
		return nil, err
	}
	page := &Page[Upload]{}
	if options.Limit <= 0 || len(options.Prefix) > MaxObjectKeySize || strings.Contains(options.Prefix, separator) {
		return page, nil
	}
	root := uploadSpace + bucket + "/"
	// No upload's key has a NUL byte, so the marker ends at its first one.
	afterKey, _, hasNUL := strings.Cut(options.StartAfter, separator)
	start := record.GetPrefixEnd(root + afterKey + separator)
	if commonPrefix := options.getCommonPrefix(afterKey); commonPrefix != "" {
		start = record.GetPrefixEnd(root + commonPrefix)
	} else if afterUploadID != "" && !hasNUL {
		start = getNextKey(getUploadKey(bucket, afterKey, afterUploadID))
	}
	// Keys are grouped here, because a replica would match the delimiter in the
	// upload ID, and would take a completed upload as proof of a common prefix.
	for records, err := range c.scanPages(ctx, caller, result.consistency, root+options.Prefix, start) {
		if err != nil {
			return nil, err
		}
		for index := range records {
			upload, err := decodeUpload(&records[index], result.bucket)
			if errors.Is(err, ErrNoSuchUpload) {
				continue
			} else if err != nil {
				return nil, err
			}
			commonPrefix := options.getCommonPrefix(upload.Key)
			switch {
			case upload.result != nil || commonPrefix != "" && commonPrefix == page.Last:
			case len(page.Items)+len(page.CommonPrefixes) == options.Limit:
				page.Truncated = true
				return page, nil
			case commonPrefix != "":
				page.CommonPrefixes, page.Last = append(page.CommonPrefixes, commonPrefix), commonPrefix
			default:
				page.Items, page.Last = append(page.Items, upload.Upload), upload.Key
			}
		}
	}
	return page, nil
}

// ListParts returns an open upload and up to limit of its parts above afterNumber.
func (c *Catalog) ListParts(ctx context.Context, caller *Caller, bucket, key, uploadID string, afterNumber, limit int) (*Upload, *Page[Part], error) {
	uploadKey, err := parseUploadKey(bucket, key, uploadID)
	if err != nil {
		return nil, nil, err
	}
	result, err := c.readAuthorized(ctx, caller, bucket, permissionListParts.on(key), selectFixedKey(uploadKey))
	if err != nil {
		return nil, nil, err
	}
	upload, err := decodeOpenUpload(&result.value.Record, result.bucket)
	if err != nil {
		return nil, nil, err
	}
	page := &Page[Part]{}
	if limit <= 0 || afterNumber >= MaxPartNumber {
		return &upload.Upload, page, nil
	}
	listed, err := c.listPage(ctx, caller, result.consistency, quorum.ListOptions{
		Prefix: getPartPrefix(uploadKey), Start: getPartKey(uploadKey, max(afterNumber, 0)+1), Limit: min(limit, batchSize), NeedsFinalRecords: true,
	})
	if err != nil {
		return nil, nil, err
	}
	// Parts are deleted only after their upload has closed, so if it is still open, none is missing.
	values := make([]quorum.Value, 1)
	if err := c.readValues(ctx, caller, result.consistency, []string{uploadKey}, values); err != nil {
		return nil, nil, err
	}
	if _, err := decodeOpenUpload(&values[0].Record, result.bucket); err != nil {
		return nil, nil, err
	}
	page.Truncated, page.Items = listed.Truncated, make([]Part, len(listed.Records))
	for index := range listed.Records {
		if err := decodeMetadata(&listed.Records[index], (*partMetadata)(&page.Items[index])); err != nil {
			return nil, nil, err
		}
		page.Last = strconv.Itoa(page.Items[index].Number)
	}
	return &upload.Upload, page, nil
}
