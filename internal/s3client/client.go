// Package s3client configures the AWS SDK for the commands that upload to or download from an S3 store.
package s3client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	// The attempts of a request outlast the restart of a node, which takes about 20 s.
	maxAttemptCount = 12
	maxRetryDelay   = 5 * time.Second
	// An attempt may take baseTimeout, and the time to transfer its body or range at minBytesPerSecond.
	baseTimeout       = time.Minute
	minBytesPerSecond = 256 << 10
	writeBufferBytes  = 64 << 10
)

// Options name one S3 store.
type Options struct {
	// Endpoint is a URL. Buckets are addressed in its path.
	Endpoint                                   string
	AccessKeyID, SecretAccessKey, SessionToken string
	// Region defaults to us-east-1.
	Region string
	// CAFile, unless empty, has the only certificates to trust.
	CAFile string
	// ConnectionCount is the most idle connections to keep.
	ConnectionCount int
	// ReportRetry, unless nil, gets the error of each attempt that will be repeated. It may be called concurrently.
	ReportRetry func(error)
}

// NewFromEnvironment returns a client for endpoint with the credentials of the environment.
func NewFromEnvironment(endpoint string, connectionCount int) (*s3.Client, error) {
	options := Options{
		Endpoint: endpoint, ConnectionCount: connectionCount, Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
		CAFile: os.Getenv("AWS_CA_BUNDLE"),
	}
	if err := checkEndpoint(endpoint); err != nil {
		return nil, fmt.Errorf("%w; pass --endpoint, or set AWS_ENDPOINT_URL", err)
	} else if options.AccessKeyID == "" || options.SecretAccessKey == "" {
		return nil, errors.New("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, as the cluster's env file does")
	}
	client, err := New(options)
	if err != nil {
		return nil, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
	}
	return client, nil
}

func checkEndpoint(endpoint string) error {
	if parsed, err := url.Parse(endpoint); err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
		return fmt.Errorf("the endpoint is %q, expected a URL such as http://HOST:9000", endpoint)
	}
	return nil
}

// New returns a client that reads no configuration file and asks no metadata service, so it can contact only options.Endpoint.
func New(options Options) (*s3.Client, error) {
	if err := checkEndpoint(options.Endpoint); err != nil {
		return nil, err
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost, transport.WriteBufferSize = 0, options.ConnectionCount, writeBufferBytes
	// One HTTP/2 connection would limit all uploads to the rate of one core.
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	transport.TLSClientConfig = new(tls.Config)
	if path := options.CAFile; path != "" {
		certificates, err := os.ReadFile(path)
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("the CA file %q: %w", path, cmp.Or(err, errors.New("the file has no PEM certificate")))
		}
	}
	jitter := retry.NewExponentialJitterBackoff(maxRetryDelay)
	backoff := retry.BackoffDelayerFunc(func(attempt int, err error) (time.Duration, error) {
		if options.ReportRetry != nil {
			options.ReportRetry(describeCause("a request", err))
		}
		return jitter.BackoffDelay(attempt, err)
	})
	return s3.New(s3.Options{
		DisableLogOutputChecksumValidationSkipped: true,
		BaseEndpoint: &options.Endpoint, UsePathStyle: true,
		Region:       cmp.Or(options.Region, "us-east-1"),
		Credentials:  credentials.NewStaticCredentialsProvider(options.AccessKeyID, options.SecretAccessKey, options.SessionToken),
		HTTPSignerV4: new(requestSigner),
		HTTPClient:   timeoutClient{transport},
		Retryer: retry.NewStandard(func(options *retry.StandardOptions) {
			options.MaxAttempts, options.MaxBackoff, options.RateLimiter = maxAttemptCount, maxRetryDelay, ratelimit.None
			options.Backoff = backoff
			// The body would fail to be read again.
			options.Retryables = slices.Insert(options.Retryables, 0, retry.IsErrorRetryable(retry.IsErrorRetryableFunc(func(err error) aws.Ternary {
				if errors.As(err, new(*fs.PathError)) {
					return aws.FalseTernary
				}
				return aws.UnknownTernary
			})))
			options.Retryables = append(options.Retryables, retry.RetryableErrorCode{Codes: map[string]struct{}{"ConditionalRequestConflict": {}}})
		}),
		// An object gets exactly the checksum that its caller names.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}), nil
}

// timeoutClient ends an attempt that hangs, and follows no redirect.
type timeoutClient struct{ transport http.RoundTripper }

func (c timeoutClient) Do(request *http.Request) (*http.Response, error) {
	var first, last int64
	_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last) // Both stay 0 without a range.
	client := http.Client{
		Transport:     c.transport,
		Timeout:       baseTimeout + time.Duration((request.ContentLength+last-first)/minBytesPerSecond)*time.Second,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return client.Do(request)
}

// WithHeaders sends headers as they are, and no Content-Type unless they have one. The fields of the SDK's
// requests would reformat some values, and cannot express an absent Content-Type.
func WithHeaders(headers http.Header) func(*s3.Options) {
	setHeaders := middleware.BuildMiddlewareFunc("SetHeaders", func(
		ctx context.Context, input middleware.BuildInput, next middleware.BuildHandler,
	) (middleware.BuildOutput, middleware.Metadata, error) {
		request := input.Request.(*smithyhttp.Request)
		request.Header.Del("Content-Type")
		for name, values := range headers {
			request.Header[name] = values
		}
		return next.HandleBuild(ctx, input)
	})
	return s3.WithAPIOptions(func(stack *middleware.Stack) error { return stack.Build.Add(setHeaders, middleware.After) })
}

// WithUnsignedPayload saves a read and a SHA-256 of the content, which the caller verifies by MD5 instead.
var WithUnsignedPayload = s3.WithAPIOptions(signer.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

// GetStatusCode returns the HTTP status of err, or 0 if there was no response.
func GetStatusCode(err error) int {
	if response, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return response.HTTPStatusCode()
	}
	return 0
}

// GetErrorCode returns the S3 error code of err, or "".
func GetErrorCode(err error) string {
	if response, ok := errors.AsType[smithy.APIError](err); ok {
		return response.ErrorCode()
	}
	return ""
}

// DescribeError omits the SDK's request IDs and retry counts.
func DescribeError(err error) error {
	operation, isRequest := errors.AsType[*smithy.OperationError](err)
	if !isRequest {
		return err
	}
	return describeCause(operation.Operation(), err)
}

func describeCause(operationName string, err error) error {
	if response, ok := errors.AsType[smithy.APIError](err); ok {
		return fmt.Errorf("%s got %d %s: %s", operationName, GetStatusCode(err), response.ErrorCode(), response.ErrorMessage())
	}
	if transportError, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("%s got no response: %w", operationName, transportError)
	}
	return err
}
