package history

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	// WriteIDHeader is the user metadata that holds Value.WriteID.
	WriteIDHeader     = "x-amz-meta-write-id"
	consistencyHeader = "x-plenum-consistency"
	unsignedPayload   = "UNSIGNED-PAYLOAD"
	// codeMalformedResponse is the Code of a 2xx response that cannot be parsed.
	codeMalformedResponse = "MalformedResponse"

	policyFormat = `{"Version": "2012-10-17", "Id": "%d", "Statement": ` +
		`{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::%s/*"}}`
)

// httpBackend speaks the S3 protocol.
type httpBackend struct {
	options Options
	client  *http.Client
	signer  *v4.Signer
}

func newHTTPBackend(options Options) *httpBackend {
	options.Region = cmp.Or(options.Region, "us-east-1")
	client := &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 64, DisableCompression: true, TLSClientConfig: options.TLS.Clone(), ForceAttemptHTTP2: true,
		DialContext: options.Dial,
	}}
	return &httpBackend{options, client, v4.NewSigner()}
}

func (b *httpBackend) Close() { b.client.CloseIdleConnections() }

func (b *httpBackend) Send(ctx context.Context, operation *Operation, body []byte) []byte {
	if operation.Kind == KindListVersions {
		b.listVersions(ctx, operation)
		return nil
	}
	return b.sendRequest(ctx, operation, encodeRequest(operation, body))
}

func (b *httpBackend) sendRequest(ctx context.Context, operation *Operation, r request) []byte {
	status, header, responseBody, err := b.exchange(ctx, operation, r)
	if err != nil {
		failure, isNetworkError := errors.AsType[*net.OpError](err)
		operation.Error, operation.NotSent = err.Error(), isNetworkError && failure.Op == "dial"
		return nil
	}
	operation.Status, operation.VersionID = status, cmp.Or(operation.VersionID, header.Get("x-amz-version-id"))
	operation.Label, operation.CacheControl = header.Get(consistencyHeader), header.Get("Cache-Control")
	if !operation.IsSuccess() {
		var document struct{ Code, Message string }
		_ = xml.Unmarshal(responseBody, &document) // The response to a HEAD has no body.
		operation.Code, operation.Error = document.Code, document.Message
	} else if err := decodeResponse(operation, header, responseBody); err != nil {
		operation.Code, operation.Error = codeMalformedResponse, err.Error()
	}
	return responseBody
}

// request is an HTTP request without its address and signature.
type request struct {
	method string
	query  url.Values
	header http.Header
	body   []byte
}

func encodeRequest(operation *Operation, body []byte) request {
	r := request{method: http.MethodPut, query: url.Values{}, header: http.Header{}, body: body}
	setWriteID := func() { r.header.Set(WriteIDHeader, strconv.FormatUint(operation.Value.WriteID, 10)) }
	switch operation.Kind {
	case KindPut:
		setWriteID()
	case KindCopy, KindSelfCopy:
		setWriteID()
		r.header.Set("x-amz-copy-source", operation.Bucket+"/"+cmp.Or(operation.SourceKey, operation.Key))
		r.header.Set("x-amz-metadata-directive", "REPLACE")
		if operation.Kind == KindCopy {
			r.header.Set("x-amz-copy-source-if-match", strconv.Quote(operation.Value.ETag))
		}
	case KindDelete, KindDeleteBucket, KindAbortUpload:
		r.method = http.MethodDelete
		if operation.Keys != nil {
			r.setBatchDelete("<Object><Key>" + strings.Join(operation.Keys, "</Key></Object><Object><Key>") + "</Key></Object>")
		}
	case KindEnableVersioning, KindEnableLocking, KindLock, KindGetVersion, KindDeleteVersion:
		r.setVersionRequest(operation)
	case KindGet, KindHead:
		r.method = strings.ToUpper(string(operation.Kind))
		if operation.Length > 0 {
			r.header.Set("Range", fmt.Sprintf("bytes=%d-%d", operation.Offset, operation.Offset+operation.Length-1))
		}
	case KindList:
		r.setListing(operation.Key, operation.Page)
	case KindCreateUpload:
		setWriteID()
		r.method = http.MethodPost
		r.query.Set("uploads", "")
	case KindUploadPart:
		r.query.Set("partNumber", strconv.Itoa(operation.Upload.PartNumber))
	case KindComplete, KindCompleteAgain, KindCompleteAborted:
		r.setCompletion(operation.Upload.PartETags)
	case KindPutPolicy:
		r.query.Set("policy", "")
		r.body = fmt.Appendf(nil, policyFormat, operation.Value.WriteID, operation.Bucket)
	case KindDeletePolicy:
		r.method = http.MethodDelete
		r.query.Set("policy", "")
	case KindGetPolicy:
		r.method = http.MethodGet
		r.query.Set("policy", "")
	}
	if operation.Upload.ID != "" {
		r.query.Set("uploadId", operation.Upload.ID)
	}
	if operation.Condition.IfAbsent {
		r.header.Set("If-None-Match", "*")
	}
	if operation.Condition.IfMatch != "" {
		r.header.Set("If-Match", strconv.Quote(operation.Condition.IfMatch))
	}
	if operation.Available {
		r.header.Set(consistencyHeader, "available")
	}
	return r
}

func (r *request) setBatchDelete(objects string) {
	r.method = http.MethodPost
	r.query.Set("delete", "")
	r.body = []byte("<Delete>" + objects + "</Delete>")
	sum := md5.Sum(r.body)
	r.header.Set("Content-MD5", base64.StdEncoding.EncodeToString(sum[:]))
}

func (r *request) setListing(prefix string, page *Page) {
	r.method = http.MethodGet
	r.query = url.Values{"list-type": {"2"}, "prefix": {prefix}, "max-keys": {strconv.Itoa(page.Limit)}}
	if page.Delimiter != "" {
		r.query.Set("delimiter", page.Delimiter)
	}
	if page.Token != "" {
		r.query.Set("continuation-token", page.Token)
	}
}

func (r *request) setCompletion(partETags []string) {
	r.method, r.body = http.MethodPost, []byte("<CompleteMultipartUpload>")
	for index, eTag := range partETags {
		r.body = fmt.Appendf(r.body, "<Part><PartNumber>%d</PartNumber><ETag>%q</ETag></Part>", index+1, eTag)
	}
	r.body = append(r.body, "</CompleteMultipartUpload>"...)
}

func (b *httpBackend) exchange(ctx context.Context, operation *Operation, r request) (int, http.Header, []byte, error) {
	address := b.options.Endpoints[operation.Endpoint] + "/" + operation.Bucket
	if operation.Key != "" && operation.Kind != KindList && operation.Kind != KindListVersions {
		address += "/" + operation.Key
	}
	message, err := http.NewRequestWithContext(ctx, r.method, address, bytes.NewReader(r.body))
	if err != nil {
		return 0, nil, nil, err
	}
	message.URL.RawQuery, message.Header = r.query.Encode(), r.header
	message.Header.Set("x-amz-content-sha256", unsignedPayload)
	credentials := aws.Credentials{AccessKeyID: b.options.AccessKeyID, SecretAccessKey: b.options.SecretAccessKey}
	err = b.signer.SignHTTP(ctx, credentials, message, unsignedPayload, "s3", b.options.Region, time.Now())
	if err != nil {
		return 0, nil, nil, err
	}
	response, err := b.client.Do(message)
	if err != nil {
		return 0, nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil, nil, fmt.Errorf("read the body of a %d response: %w", response.StatusCode, err)
	}
	return response.StatusCode, response.Header, body, nil
}

func trimETag(eTag string) string { return strings.Trim(eTag, `"`) }

// decodeResponse sets the results of a successful operation.
func decodeResponse(operation *Operation, header http.Header, body []byte) (err error) {
	var document struct {
		ETag                  string
		UploadID              string `xml:"UploadId"`
		Deleted               []struct{ Key, VersionId, DeleteMarkerVersionId string }
		Contents              []Entry
		CommonPrefixes        []string `xml:"CommonPrefixes>Prefix"`
		IsTruncated           bool
		NextContinuationToken string
	}
	switch operation.Kind {
	case KindPut, KindUploadPart:
		operation.ResponseETag = trimETag(header.Get("ETag"))
	case KindCopy, KindSelfCopy, KindComplete, KindCompleteAgain, KindCompleteAborted:
		err = xml.Unmarshal(body, &document)
		operation.ResponseETag = trimETag(document.ETag)
	case KindCreateUpload:
		err = xml.Unmarshal(body, &document)
		operation.Upload.ID = document.UploadID
	case KindDelete, KindDeleteVersion:
		if operation.Keys != nil || operation.Versions != nil {
			err = xml.Unmarshal(body, &document)
			operation.Keys, operation.Versions = nil, nil
		}
		for _, deleted := range document.Deleted {
			operation.Keys = append(operation.Keys, deleted.Key)
			if id := cmp.Or(deleted.VersionId, deleted.DeleteMarkerVersionId); id != "" {
				operation.Versions = append(operation.Versions, ListedVersion{Entry: Entry{Key: deleted.Key}, VersionID: id})
			}
		}
	case KindGet, KindHead, KindGetVersion:
		sizeText := header.Get("Content-Length")
		if operation.Status == http.StatusPartialContent {
			_, sizeText, _ = strings.Cut(header.Get("Content-Range"), "/")
		}
		// A header that cannot be parsed leaves a zero, which matches no write.
		operation.Value.Size, _ = strconv.ParseInt(sizeText, 10, 64)
		operation.Value.WriteID, _ = strconv.ParseUint(header.Get(WriteIDHeader), 10, 64)
		operation.Value.ETag = trimETag(header.Get("ETag"))
	case KindList:
		err = xml.Unmarshal(body, &document)
		page := operation.Page
		for _, entry := range document.Contents {
			page.Entries = append(page.Entries, Entry{entry.Key, trimETag(entry.ETag), entry.Size})
		}
		page.CommonPrefixes, page.Truncated = document.CommonPrefixes, document.IsTruncated
		page.NextToken = document.NextContinuationToken
	case KindGetPolicy:
		var policy struct {
			ID uint64 `json:"Id,string"`
		}
		err = json.Unmarshal(body, &policy)
		operation.Value.WriteID = policy.ID
	}
	return err
}
