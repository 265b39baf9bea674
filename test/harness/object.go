package harness

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// ConsistencyHeader selects a read mode in a request and labels a response.
const ConsistencyHeader = "x-plenum-consistency"

// Bucket is one bucket as seen through one node.
type Bucket struct {
	*s3.Client
	Name string
}

// OpenBucket returns a client for the named bucket, which need not exist.
func (n *Node) OpenBucket(name string) Bucket { return Bucket{n.NewClient(), name} }

// Create creates the bucket.
func (b Bucket) Create(ctx context.Context) error {
	_, err := b.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &b.Name})
	return err
}

// Put stores body under key.
func (b Bucket) Put(ctx context.Context, key string, body []byte) error {
	_, err := b.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.Name, Key: &key, Body: bytes.NewReader(body)})
	return err
}

// Delete deletes key.
func (b Bucket) Delete(ctx context.Context, key string) error {
	_, err := b.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.Name, Key: &key})
	return err
}

// Response is the outcome of a GET.
type Response struct {
	// Status is 0 if no complete response arrived.
	Status int
	Header http.Header
	Body   []byte
	Err    error
}

// Get reads key. Pass WithAvailable for available mode.
func (b Bucket) Get(ctx context.Context, key string, options ...func(*s3.Options)) Response {
	output, err := b.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.Name, Key: &key}, options...)
	if err != nil {
		return DescribeError(err)
	}
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	if err != nil {
		return Response{Err: err}
	}
	raw := middleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response)
	return Response{Status: raw.StatusCode, Header: raw.Header, Body: body}
}

// DescribeError returns the response behind an SDK error.
func DescribeError(err error) Response {
	if failure, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return Response{Status: failure.HTTPStatusCode(), Header: failure.Response.Header, Err: err}
	}
	return Response{Err: err}
}

// ListKeys returns all keys under prefix.
func (b Bucket) ListKeys(ctx context.Context, prefix string, options ...func(*s3.Options)) ([]string, error) {
	var keys []string
	for pages := s3.NewListObjectsV2Paginator(b, &s3.ListObjectsV2Input{Bucket: &b.Name, Prefix: &prefix}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx, options...)
		if err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			keys = append(keys, aws.ToString(object.Key))
		}
	}
	return keys, nil
}

// WithAvailable makes a read use available mode.
func WithAvailable(options *s3.Options) {
	options.APIOptions = append(options.APIOptions, smithyhttp.SetHeaderValue(ConsistencyHeader, "available"))
}
