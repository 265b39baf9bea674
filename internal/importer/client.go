package importer

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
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
	// An attempt may take baseTimeout, and the time to send its body at minBytesPerSecond.
	baseTimeout       = time.Minute
	minBytesPerSecond = 256 << 10
	writeBufferBytes  = 64 << 10
)

// NewClient returns a client for endpoint with the credentials of the environment, which keeps connectionCount connections.
// It reads no configuration file and asks no metadata service, so it can contact only endpoint.
func NewClient(endpoint string, connectionCount int) (*s3.Client, error) {
	if parsed, err := url.Parse(endpoint); err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
		return nil, fmt.Errorf("the endpoint is %q, expected a URL such as http://HOST:9000; pass --endpoint, or set AWS_ENDPOINT_URL", endpoint)
	}
	accessKeyID, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if accessKeyID == "" || secret == "" {
		return nil, errors.New("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, as the cluster's env file does")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost, transport.WriteBufferSize = 0, connectionCount, writeBufferBytes
	// One HTTP/2 connection would limit all uploads to the rate of one core.
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	transport.TLSClientConfig = new(tls.Config)
	if path := os.Getenv("AWS_CA_BUNDLE"); path != "" {
		certificates, err := os.ReadFile(path)
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("AWS_CA_BUNDLE is %q: %w", path, cmp.Or(err, errors.New("the file has no PEM certificate")))
		}
	}
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true,
		Region:       cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1"),
		Credentials:  credentials.NewStaticCredentialsProvider(accessKeyID, secret, os.Getenv("AWS_SESSION_TOKEN")),
		HTTPSignerV4: new(requestSigner),
		HTTPClient:   timeoutClient{transport},
		Retryer: retry.NewStandard(func(options *retry.StandardOptions) {
			options.MaxAttempts, options.MaxBackoff, options.RateLimiter = maxAttemptCount, maxRetryDelay, ratelimit.None
			options.Backoff = retry.NewExponentialJitterBackoff(maxRetryDelay)
			options.Retryables = append(options.Retryables, retry.RetryableErrorCode{Codes: map[string]struct{}{"ConditionalRequestConflict": {}}})
		}),
		// An object gets exactly the checksum that its manifest line has.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}), nil
}

// timeoutClient ends an attempt that hangs, and follows no redirect.
type timeoutClient struct{ transport http.RoundTripper }

func (c timeoutClient) Do(request *http.Request) (*http.Response, error) {
	client := http.Client{
		Transport:     c.transport,
		Timeout:       baseTimeout + time.Duration(request.ContentLength/minBytesPerSecond)*time.Second,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return client.Do(request)
}

// withHeaders sends headers as they are, and no Content-Type unless they have one. The fields of the SDK's
// requests would reformat some values, and cannot express an absent Content-Type.
func withHeaders(headers http.Header) func(*s3.Options) {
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

// withUnsignedPayload saves a read and a SHA-256 of the content, which the manifest's ETag verifies instead.
var withUnsignedPayload = s3.WithAPIOptions(signer.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

// getStatusCode returns the HTTP status of err, or 0 if there was no response.
func getStatusCode(err error) int {
	if response, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return response.HTTPStatusCode()
	}
	return 0
}

// getErrorCode returns the S3 error code of err, or "".
func getErrorCode(err error) string {
	if response, ok := errors.AsType[smithy.APIError](err); ok {
		return response.ErrorCode()
	}
	return ""
}

// describeRequestError omits the SDK's request IDs and retry counts.
func describeRequestError(err error) error {
	operation, isRequest := errors.AsType[*smithy.OperationError](err)
	if !isRequest {
		return err
	}
	if response, ok := errors.AsType[smithy.APIError](err); ok {
		return fmt.Errorf("%s got %d %s: %s", operation.Operation(), getStatusCode(err), response.ErrorCode(), response.ErrorMessage())
	}
	if transportError, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("%s got no response: %w", operation.Operation(), transportError)
	}
	return err
}
