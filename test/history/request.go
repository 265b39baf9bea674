package history

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	writeIDHeader = "x-amz-meta-write-id"
	partSize      = 5 << 20
)

// Target is where a request goes. An empty Bucket is the history's bucket. Key
// must not need URL encoding.
type Target struct {
	Endpoint    int
	Bucket, Key string
}

func (t Target) newOperation(kind Kind) *Operation {
	return &Operation{Kind: kind, Endpoint: t.Endpoint, Bucket: t.Bucket, Key: t.Key}
}

// call sends and records a request whose response has no content of interest.
func (r *Recorder) call(ctx context.Context, kind Kind, target Target, parameters request) *Operation {
	operation := target.newOperation(kind)
	r.send(ctx, operation, parameters)
	r.record(operation)
	return operation
}

// CreateBucket creates the target's bucket.
func (r *Recorder) CreateBucket(ctx context.Context, target Target) *Operation {
	target.Key = ""
	return r.call(ctx, KindCreateBucket, target, request{method: http.MethodPut})
}

// Delete deletes the target.
func (r *Recorder) Delete(ctx context.Context, target Target) *Operation {
	return r.call(ctx, KindDelete, target, request{method: http.MethodDelete})
}

// newValue returns a new write's identity without its ETag, and its body and headers.
func (r *Recorder) newValue(size int64) (Value, []byte, map[string]string) {
	value := Value{WriteID: r.lastWriteID.Add(1), Size: max(size, minBodySize)}
	return value, generateBody(value.WriteID, value.Size), map[string]string{writeIDHeader: strconv.FormatUint(value.WriteID, 10)}
}

func trimETag(eTag string) string { return strings.Trim(eTag, `"`) }

// Put writes a new value of the given size.
func (r *Recorder) Put(ctx context.Context, target Target, size int64) *Operation {
	operation := target.newOperation(KindPut)
	value, body, header := r.newValue(size)
	operation.Value, operation.Value.ETag = value, computeETag(body)
	responseHeader, _ := r.send(ctx, operation, request{method: http.MethodPut, header: header, body: body})
	operation.ResponseETag = trimETag(responseHeader.Get("ETag"))
	r.record(operation)
	return operation
}

// DeleteKeys sends one DeleteObjects request.
func (r *Recorder) DeleteKeys(ctx context.Context, endpoint int, keys []string) *Operation {
	body := []byte("<Delete><Object><Key>" + strings.Join(keys, "</Key></Object><Object><Key>") + "</Key></Object></Delete>")
	sum := md5.Sum(body)
	batch := &Operation{Kind: KindDelete, Endpoint: endpoint}
	_, responseBody := r.send(ctx, batch, request{
		method: http.MethodPost, query: url.Values{"delete": {""}}, body: body,
		header: map[string]string{"Content-MD5": base64.StdEncoding.EncodeToString(sum[:])},
	})
	var result struct {
		Deleted []string `xml:"Deleted>Key"`
	}
	parseResponse(batch, responseBody, &result)
	for _, key := range keys {
		operation := *batch
		if operation.Key = key; batch.IsSuccess() && !slices.Contains(result.Deleted, key) {
			operation.Status, operation.Error = 0, "the DeleteObjects response does not list the key as deleted"
		}
		r.record(&operation)
	}
	return batch
}

// Read sends the GET or HEAD that operation describes, and sets its outcome.
func (r *Recorder) Read(ctx context.Context, operation Operation) *Operation {
	parameters := request{method: strings.ToUpper(string(operation.Kind))}
	if operation.Length > 0 {
		parameters.header = map[string]string{"Range": fmt.Sprintf("bytes=%d-%d", operation.Offset, operation.Offset+operation.Length-1)}
	}
	header, body := r.send(ctx, &operation, parameters)
	if operation.IsSuccess() {
		sizeText := header.Get("Content-Length")
		if operation.Status == http.StatusPartialContent {
			_, sizeText, _ = strings.Cut(header.Get("Content-Range"), "/")
		}
		// A header that cannot be parsed leaves a zero, which matches no write.
		operation.Value.Size, _ = strconv.ParseInt(sizeText, 10, 64)
		operation.Value.WriteID, _ = strconv.ParseUint(header.Get(writeIDHeader), 10, 64)
		operation.Value.ETag, operation.BodyHash = trimETag(header.Get("ETag")), xxh3.Hash(body)
	}
	r.record(&operation)
	return &operation
}

// List reads the listing that template describes, page by page. It returns the
// last request, which is the only one that may have failed.
func (r *Recorder) List(ctx context.Context, template Operation, delimiter string, limit int) *Operation {
	query := url.Values{"list-type": {"2"}, "prefix": {template.Key}, "max-keys": {strconv.Itoa(limit)}}
	if delimiter != "" {
		query.Set("delimiter", delimiter)
	}
	for after := ""; ; {
		operation := template
		operation.Kind = KindList
		_, body := r.send(ctx, &operation, request{method: http.MethodGet, query: query})
		var result struct {
			Contents              []Entry
			CommonPrefixes        []string `xml:"CommonPrefixes>Prefix"`
			IsTruncated           bool
			NextContinuationToken string
		}
		parseResponse(&operation, body, &result)
		for index, entry := range result.Contents {
			result.Contents[index].ETag = trimETag(entry.ETag)
		}
		operation.Page = &Page{delimiter, limit, after, result.Contents, result.CommonPrefixes, result.IsTruncated}
		r.record(&operation)
		if !result.IsTruncated {
			return &operation
		}
		if names := operation.Page.getNames(); len(names) > 0 {
			if names[len(names)-1] <= after {
				return &operation // Check reports the page that did not advance.
			}
			after = names[len(names)-1]
		}
		query.Set("continuation-token", result.NextContinuationToken)
	}
}

// upload is a multipart upload whose parts are all acknowledged.
type upload struct {
	target Target
	query  url.Values
	value  Value
	// manifest is the body of the Complete request.
	manifest []byte
}

// uploadParts creates an upload and sends each part through another endpoint.
// It returns nil if a step fails.
func (r *Recorder) uploadParts(ctx context.Context, target Target, size int64) *upload {
	value, body, header := r.newValue(size)
	operation := target.newOperation(KindUploadStep)
	_, responseBody := r.send(ctx, operation, request{method: http.MethodPost, query: url.Values{"uploads": {""}}, header: header})
	var result struct {
		UploadID string `xml:"UploadId"`
	}
	parseResponse(operation, responseBody, &result)
	r.record(operation)
	if !operation.IsSuccess() {
		return nil
	}
	parts := slices.Collect(slices.Chunk(body, partSize))
	value.ETag = computeMultipartETag(parts)
	manifest := []byte("<CompleteMultipartUpload>")
	for index, part := range parts {
		partTarget := Target{(target.Endpoint + index + 1) % len(r.options.Endpoints), target.Bucket, target.Key}
		query := url.Values{"uploadId": {result.UploadID}, "partNumber": {strconv.Itoa(index + 1)}}
		if !r.call(ctx, KindUploadStep, partTarget, request{method: http.MethodPut, query: query, body: part}).IsSuccess() {
			return nil
		}
		manifest = fmt.Appendf(manifest, "<Part><PartNumber>%d</PartNumber><ETag>%q</ETag></Part>", index+1, computeETag(part))
	}
	return &upload{target, url.Values{"uploadId": {result.UploadID}}, value, append(manifest, "</CompleteMultipartUpload>"...)}
}

// complete sends the upload's Complete request, and records it as kind.
func (r *Recorder) complete(ctx context.Context, kind Kind, u *upload) *Operation {
	operation := u.target.newOperation(kind)
	operation.Value = u.value
	_, body := r.send(ctx, operation, request{method: http.MethodPost, query: u.query, body: u.manifest})
	var result struct{ ETag string }
	parseResponse(operation, body, &result)
	operation.ResponseETag = trimETag(result.ETag)
	r.record(operation)
	return operation
}

// PutMultipart writes a new value as a multipart upload. It returns nil if the
// upload failed before its Complete request.
func (r *Recorder) PutMultipart(ctx context.Context, target Target, size int64) *Operation {
	if u := r.uploadParts(ctx, target, size); u != nil {
		return r.complete(ctx, KindComplete, u)
	}
	return nil
}
