package target

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"plenum/internal/s3client"
)

const (
	s3Scheme = "s3://"
	// maxDownloadAttempts is for responses that break off, which the client library does not retry.
	maxDownloadAttempts = 3
)

// S3Options name the store of an s3:// location.
type S3Options = s3client.Options

type s3Store struct {
	client *s3.Client
	bucket string
	// prefix is empty or ends with a slash.
	prefix string
}

func openS3(path string, options S3Options) (_ Store, err error) {
	s := new(s3Store)
	if s.bucket, s.prefix, _ = strings.Cut(path, "/"); s.bucket == "" {
		return nil, fmt.Errorf("the target is %q, expected s3://BUCKET[/PREFIX]", s3Scheme+path)
	} else if s.prefix = strings.Trim(s.prefix, "/"); s.prefix != "" {
		s.prefix += "/"
	}
	if s.client, err = s3client.New(options); err != nil {
		return nil, fmt.Errorf("target %s: %w", s, err)
	}
	return s, nil
}

func (s *s3Store) describeError(name string, err error) error {
	switch {
	case err == nil:
		return nil
	case s3client.GetErrorCode(err) == "NoSuchKey":
		err = fs.ErrNotExist
	case s3client.GetStatusCode(err) == http.StatusPreconditionFailed:
		err = fs.ErrExist
	}
	return fmt.Errorf("%s%s: %w", s, name, s3client.DescribeError(err))
}

// Create sends Content-MD5, the one checksum that every store verifies, and that a bucket with Object Lock requires.
func (s *s3Store) Create(ctx context.Context, name string, data []byte) error {
	digest := md5.Sum(data)
	_, err := s.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &s.bucket, Key: new(s.prefix + name), Body: bytes.NewReader(data), ContentLength: new(int64(len(data))),
		ContentMD5: new(base64.StdEncoding.EncodeToString(digest[:])), IfNoneMatch: new("*"),
	}, s3client.WithUnsignedPayload)
	return s.describeError(name, err)
}

// download passes the response to receive, again if that fails.
func (s *s3Store) download(ctx context.Context, name string, byteRange *string, receive func(body io.Reader, size int64) error) (err error) {
	for range maxDownloadAttempts {
		var output *s3.GetObjectOutput
		if output, err = s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: new(s.prefix + name), Range: byteRange}); err != nil {
			break
		}
		if err = errors.Join(receive(output.Body, aws.ToInt64(output.ContentLength)), output.Body.Close()); err == nil {
			break
		}
	}
	return err
}

func (s *s3Store) Read(ctx context.Context, name string) (data []byte, _ error) {
	err := s.download(ctx, name, nil, func(body io.Reader, _ int64) (err error) {
		data, err = io.ReadAll(body)
		return err
	})
	return data, s.describeError(name, err)
}

func (s *s3Store) ReadAt(ctx context.Context, name string, output []byte, offset int64) (count int, _ error) {
	err := s.download(ctx, name, new(fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(output))-1)), func(body io.Reader, size int64) (err error) {
		count, err = io.ReadFull(body, output[:min(int64(len(output)), max(size, 0))])
		return err
	})
	if s3client.GetStatusCode(err) == http.StatusRequestedRangeNotSatisfiable {
		return 0, nil
	}
	return count, s.describeError(name, err)
}

func (s *s3Store) List(ctx context.Context, directory, after string, visit func(name string, size int64) error) error {
	input := &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: new(s.prefix + directory)}
	if after != "" {
		input.StartAfter = new(s.prefix + after)
	}
	for pages := s3.NewListObjectsV2Paginator(s.client, input); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return s.describeError(directory, err)
		}
		for _, object := range page.Contents {
			// Web consoles create an empty object for each directory.
			if key := aws.ToString(object.Key); !strings.HasSuffix(key, "/") {
				if err := visit(strings.TrimPrefix(key, s.prefix), aws.ToInt64(object.Size)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (s *s3Store) Delete(ctx context.Context, name string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: new(s.prefix + name)})
	return s.describeError(name, err)
}

func (s *s3Store) Close() error { return nil }

func (s *s3Store) String() string { return s3Scheme + s.bucket + "/" + s.prefix }
