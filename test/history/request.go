package history

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const partSize = 5 << 20

// Target is where a request goes. An empty Bucket is the history's bucket. Key
// must not need URL encoding.
type Target struct {
	Endpoint    int
	Bucket, Key string
	// Condition applies to a write of the object.
	Condition Condition
}

func (t Target) newOperation(kind Kind) Operation {
	operation := Operation{Kind: kind, Endpoint: t.Endpoint, Bucket: t.Bucket, Key: t.Key}
	if operation.isObjectWrite() {
		operation.Condition = t.Condition
	}
	return operation
}

// callBucket sends a request for the target's bucket.
func (r *Recorder) callBucket(ctx context.Context, kind Kind, target Target) *Operation {
	operation := Operation{Kind: kind, Endpoint: target.Endpoint, Bucket: target.Bucket}
	if kind == KindPutPolicy {
		operation.Value.WriteID = r.lastWriteID.Add(1)
	}
	return r.call(ctx, operation, nil)
}

// CreateBucket creates the target's bucket.
func (r *Recorder) CreateBucket(ctx context.Context, target Target) *Operation {
	return r.callBucket(ctx, KindCreateBucket, target)
}

// Delete deletes the target.
func (r *Recorder) Delete(ctx context.Context, target Target) *Operation {
	return r.call(ctx, target.newOperation(KindDelete), nil)
}

// newValue returns the identity and the body of a new write.
func (r *Recorder) newValue(size int64) (Value, []byte) {
	value := Value{WriteID: r.lastWriteID.Add(1), Size: max(size, minBodySize)}
	body := generateBody(value.WriteID, value.Size)
	value.ETag = computeETag(body)
	return value, body
}

// Put writes a new value of the given size.
func (r *Recorder) Put(ctx context.Context, target Target, size int64) *Operation {
	operation := target.newOperation(KindPut)
	var body []byte
	operation.Value, body = r.newValue(size)
	return r.call(ctx, operation, body)
}

// copyObject copies what the acknowledged write source stored, in the same bucket.
func (r *Recorder) copyObject(ctx context.Context, target Target, source *Operation) *Operation {
	operation := target.newOperation(KindCopy)
	operation.SourceKey, operation.Value = source.Key, source.Value
	operation.Value.WriteID = r.lastWriteID.Add(1)
	return r.call(ctx, operation, nil)
}

// copyInPlace copies the target onto itself, with new metadata.
func (r *Recorder) copyInPlace(ctx context.Context, target Target) *Operation {
	operation := target.newOperation(KindSelfCopy)
	operation.Value.WriteID = r.lastWriteID.Add(1)
	return r.call(ctx, operation, nil)
}

// AbandonWrite sends a PUT or a DELETE of a new key to one endpoint, which may be
// paused, and disconnects after timeout. It then does the opposite through the other
// endpoint, and returns that request. No later write conceals which of the two won.
func (r *Recorder) AbandonWrite(ctx context.Context, endpoint, otherEndpoint int, timeout time.Duration) *Operation {
	number := r.lastWriteID.Add(1)
	key := fmt.Sprintf("abandoned/%d", number)
	put := func(ctx context.Context, target Target) *Operation { return r.Put(ctx, target, probeSize) }
	first, second := put, r.Delete
	if number%3 == 0 {
		first, second = second, first
	}
	shortContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	first(shortContext, Target{Endpoint: endpoint, Key: key})
	return second(ctx, Target{Endpoint: otherEndpoint, Key: key})
}

// DeleteKeys sends one DeleteObjects request for the history's bucket.
func (r *Recorder) DeleteKeys(ctx context.Context, endpoint int, keys []string) *Operation {
	return r.deleteKeys(ctx, Target{Endpoint: endpoint}, keys)
}

func (r *Recorder) deleteKeys(ctx context.Context, target Target, keys []string) *Operation {
	batch := &Operation{Kind: KindDelete, Endpoint: target.Endpoint, Bucket: target.Bucket, Keys: keys}
	r.send(ctx, batch, nil)
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		operation := *batch
		operation.Key, operation.Keys, operation.Versions = key, nil, nil
		if index := slices.IndexFunc(batch.Versions, func(marker ListedVersion) bool { return marker.Key == key }); index >= 0 {
			operation.VersionID = batch.Versions[index].VersionID
		}
		if batch.IsSuccess() && !slices.Contains(batch.Keys, key) {
			operation.Status, operation.Error = 0, "the DeleteObjects response does not list the key as deleted"
		}
		r.record(&operation)
	}
	return batch
}

// Read sends the GET or HEAD that operation describes, and sets its outcome.
func (r *Recorder) Read(ctx context.Context, operation Operation) *Operation {
	return r.call(ctx, operation, nil)
}

// List reads the listing that template describes, page by page. It returns the
// last request, which is the only one that may have failed.
func (r *Recorder) List(ctx context.Context, template Operation, delimiter string, limit int) *Operation {
	return r.listPages(ctx, template, delimiter, limit, func() int { return template.Endpoint })
}

func (r *Recorder) listPages(
	ctx context.Context, template Operation, delimiter string, limit int, getEndpoint func() int,
) *Operation {
	template.Kind, template.Page = KindList, &Page{Delimiter: delimiter, Limit: limit}
	for {
		template.Endpoint = getEndpoint()
		listing := r.call(ctx, template, nil)
		names := listing.Page.getNames()
		// Check reports a truncated page that does not advance.
		if !listing.Page.Truncated || len(names) == 0 || names[len(names)-1] <= listing.Page.After {
			return listing
		}
		template.Page = &Page{Delimiter: delimiter, Limit: limit, After: names[len(names)-1], Token: listing.Page.NextToken}
	}
}

// uploadParts creates an upload and sends each part through another endpoint. It
// returns the Complete request without sending it, or nil if a step fails.
func (r *Recorder) uploadParts(ctx context.Context, target Target, size int64) *Operation {
	value, body := r.newValue(size)
	creation := target.newOperation(KindCreateUpload)
	creation.Value.WriteID = value.WriteID
	created := r.call(ctx, creation, nil)
	if !created.IsSuccess() {
		return nil
	}
	completion, parts := target.newOperation(KindComplete), slices.Collect(slices.Chunk(body, partSize))
	// Deleting a bucket ends its uploads.
	completion.Upload = Upload{ID: created.Upload.ID, IsContested: created.Bucket != r.bucket}
	completion.Value, completion.Value.ETag = value, computeMultipartETag(parts)
	for index, part := range parts {
		target.Endpoint = (target.Endpoint + 1) % r.endpointCount
		uploaded := r.uploadPart(ctx, target, completion.Upload, index+1, part)
		if !uploaded.IsSuccess() {
			return nil
		}
		completion.Upload.PartETags = append(completion.Upload.PartETags, uploaded.Value.ETag)
	}
	return &completion
}

func (r *Recorder) uploadPart(ctx context.Context, target Target, upload Upload, number int, body []byte) *Operation {
	operation := target.newOperation(KindUploadPart)
	operation.Upload = Upload{ID: upload.ID, PartNumber: number, IsContested: upload.IsContested}
	operation.Value = Value{ETag: computeETag(body), Size: int64(len(body))}
	return r.call(ctx, operation, body)
}

// PutMultipart writes a new value as a multipart upload. It returns nil if the
// upload failed before its Complete request.
func (r *Recorder) PutMultipart(ctx context.Context, target Target, size int64) *Operation {
	if completion := r.uploadParts(ctx, target, size); completion != nil {
		return r.call(ctx, *completion, nil)
	}
	return nil
}
