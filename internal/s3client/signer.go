package s3client

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awssigner "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"plenum/internal/sigv4"
)

// ContentHeaderNames are the headers that an object stores besides its user metadata.
var ContentHeaderNames = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires"}

// IsStoredHeader takes a canonical name.
func IsStoredHeader(name string) bool {
	return strings.HasPrefix(name, "X-Amz-Meta-") || slices.Contains(ContentHeaderNames, name)
}

// requestSigner replaces the SDK's signer, whose signature of a header with a tab in its value is wrong.
// It serves one access key in one region.
type requestSigner struct{ key atomic.Pointer[sigv4.Key] }

// SignHTTP implements s3.HTTPSignerV4.
func (s *requestSigner) SignHTTP(
	_ context.Context, credentials aws.Credentials, request *http.Request, payloadHash, _, region string, signingTime time.Time,
	_ ...func(*awssigner.SignerOptions),
) error {
	timestamp := signingTime.UTC().Format(sigv4.TimeFormat)
	date, _, _ := strings.Cut(timestamp, "T")
	key := s.key.Load()
	if key == nil || !strings.HasPrefix(key.GetScope(), date) {
		key = sigv4.DeriveKey(credentials.SecretAccessKey, date, region)
		s.key.Store(key)
	}
	request.Header.Set("X-Amz-Date", timestamp)
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	if credentials.SessionToken != "" {
		request.Header.Set("X-Amz-Security-Token", credentials.SessionToken)
	}
	signed := &sigv4.Request{
		Method: request.Method, Path: request.URL.EscapedPath(), Headers: sigv4.Fields{{Name: "host", Value: cmp.Or(request.Host, request.URL.Host)}},
	}
	for name, values := range request.URL.Query() {
		signed.Query = append(signed.Query, sigv4.Field{Name: name, Value: values[0]})
	}
	names := []string{"host"}
	for name, values := range request.Header {
		if IsStoredHeader(name) || name == "Content-Md5" || strings.HasPrefix(name, "X-Amz-") || strings.HasPrefix(name, "If-") {
			names = append(names, strings.ToLower(name))
			signed.Headers = append(signed.Headers, sigv4.Field{Name: names[len(names)-1], Value: strings.Join(values, ",")})
		}
	}
	slices.Sort(names)
	request.Header.Set("Authorization", string(key.AppendAuthorization(nil, credentials.AccessKeyID, signed, strings.Join(names, ";"))))
	return nil
}
