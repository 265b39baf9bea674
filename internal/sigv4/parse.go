package sigv4

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Limits on the time of a signature.
const (
	MaxClockSkew       = 15 * time.Minute
	MaxPresignLifetime = 7 * 24 * time.Hour
)

const (
	signatureParameter = "X-Amz-Signature"
	maxCredentialBytes = 256
)

// Errors of Parse, Verifier.Verify and ChunkReader, wrapped with details.
var (
	ErrMalformedHeader = errors.New("the Authorization header is malformed")
	ErrMalformedQuery  = errors.New("the query authentication parameters are malformed")
	ErrUnsupported     = errors.New("the authentication method is not supported")
	ErrClockSkew       = errors.New("the request time is too far from the server time")
	ErrExpired         = errors.New("the request has expired")
	ErrUnsignedHeader  = errors.New("a header that must be signed is not")
	ErrMismatch        = errors.New("the signature does not match; check the secret key and the signing method")
	ErrMalformedChunk  = errors.New("the aws-chunked body is malformed")
)

// Authorization is what a request claims about its sender.
type Authorization struct {
	// AccessKeyID is empty for an anonymous request.
	AccessKeyID string
	// PayloadHash is the value of x-amz-content-sha256, or UnsignedPayload.
	PayloadHash string
	Presigned   bool

	isVersion2                                        bool
	date, region, timestamp, signedHeaders, signature string
	// key is set once the signature is verified.
	key *Key
}

// IsAuthenticationParameter reports whether Parse consumes that query parameter.
func IsAuthenticationParameter(name string) bool {
	switch name {
	case "X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders",
		signatureParameter, "AWSAccessKeyId", "Expires", "Signature":
		return true
	}
	return false
}

// Parse reads the authentication of request and checks its form and its time.
// It does not verify the signature.
func Parse(request *Request, now time.Time) (Authorization, error) {
	a := Authorization{PayloadHash: request.Headers.Get("x-amz-content-sha256")}
	header, hasHeader := request.Headers.Lookup("authorization")
	a.Presigned = slices.ContainsFunc(request.Query, func(f Field) bool { return IsAuthenticationParameter(f.Name) })
	if !hasHeader && a.PayloadHash == "" {
		if a.PayloadHash = request.Query.Get("X-Amz-Content-Sha256"); a.PayloadHash == "" {
			a.PayloadHash = UnsignedPayload
		}
	}
	var err error
	switch {
	case hasHeader && a.Presigned:
		err = fmt.Errorf("%w: use either the Authorization header or query parameters", ErrUnsupported)
	case hasHeader:
		err = a.parseHeader(request, header, now)
	case request.Query.Has("AWSAccessKeyId"):
		err = a.parseVersion2Query(request, now)
	case a.Presigned:
		err = a.parseQuery(request, now)
	}
	return a, err
}

func (a *Authorization) parseHeader(request *Request, header string, now time.Time) error {
	components, found := strings.CutPrefix(header, Algorithm+" ")
	if !found {
		return fmt.Errorf("%w: the Authorization header must use %s", ErrUnsupported, Algorithm)
	}
	var credential string
	for component := range strings.SplitSeq(components, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(component), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			a.signedHeaders = value
		case "Signature":
			a.signature = value
		}
	}
	if a.timestamp, found = request.Headers.Lookup("x-amz-date"); !found {
		a.timestamp = request.Headers.Get("date")
		if date, err := time.Parse(time.RFC1123, a.timestamp); err == nil {
			a.timestamp = date.UTC().Format(TimeFormat)
		}
	}
	signedAt, err := a.parseComponents(credential)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrMalformedHeader, err)
	case a.PayloadHash == "":
		return fmt.Errorf("%w: the x-amz-content-sha256 header is required", ErrUnsupported)
	case now.Sub(signedAt).Abs() > MaxClockSkew:
		return newClockSkewError(a.timestamp, now)
	}
	return a.checkSignedHeaders(request)
}

func (a *Authorization) parseQuery(request *Request, now time.Time) error {
	query := request.Query
	if algorithm := query.Get("X-Amz-Algorithm"); algorithm != Algorithm {
		return fmt.Errorf("%w: X-Amz-Algorithm is %q, expected %s", ErrMalformedQuery, algorithm, Algorithm)
	}
	a.timestamp, a.signedHeaders, a.signature = query.Get("X-Amz-Date"), query.Get("X-Amz-SignedHeaders"), query.Get(signatureParameter)
	signedAt, err := a.parseComponents(query.Get("X-Amz-Credential"))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedQuery, err)
	}
	seconds, err := strconv.ParseUint(query.Get("X-Amz-Expires"), 10, 32)
	lifetime := time.Duration(seconds) * time.Second
	switch {
	case err != nil || lifetime > MaxPresignLifetime:
		return fmt.Errorf("%w: X-Amz-Expires must be from 0 to %.0f seconds", ErrMalformedQuery, MaxPresignLifetime.Seconds())
	case signedAt.Sub(now) > MaxClockSkew:
		return newClockSkewError(a.timestamp, now)
	case now.After(signedAt.Add(lifetime)):
		return ErrExpired
	}
	return a.checkSignedHeaders(request)
}

func newClockSkewError(timestamp string, now time.Time) error {
	return fmt.Errorf("%w: request time %s, server time %s, limit %v", ErrClockSkew, timestamp, now.UTC().Format(TimeFormat), MaxClockSkew)
}

type parsedTimestamp struct {
	text   string
	moment time.Time
}

// recentTimestamps is indexed by the last digit, so clients whose clocks differ by some seconds share it.
var recentTimestamps [16]atomic.Pointer[parsedTimestamp]

// parseTimestamp is time.Parse with TimeFormat, which would otherwise take 1% of a small GET.
func parseTimestamp(text string) (time.Time, error) {
	if len(text) != len(TimeFormat) {
		return time.Time{}, errors.New("wrong length")
	}
	recent := &recentTimestamps[text[len(text)-2]%16]
	if parsed := recent.Load(); parsed != nil && parsed.text == text {
		return parsed.moment, nil
	}
	moment, err := time.Parse(TimeFormat, text)
	if err == nil {
		recent.Store(&parsedTimestamp{strings.Clone(text), moment})
	}
	return moment, err
}

// parseComponents checks what header and query authentication have in common.
func (a *Authorization) parseComponents(credential string) (signedAt time.Time, err error) {
	prefix, found := strings.CutSuffix(credential, scopeSuffix)
	prefix, a.region = cutLastElement(prefix)
	a.AccessKeyID, a.date = cutLastElement(prefix)
	if !found || a.AccessKeyID == "" || len(credential) > maxCredentialBytes {
		return signedAt, errors.New("the credential must have the form KEY/DATE/REGION" + scopeSuffix)
	}
	if signedAt, err = parseTimestamp(a.timestamp); err != nil {
		return signedAt, fmt.Errorf("the request time %q must have the form YYYYMMDDTHHMMSSZ", a.timestamp)
	}
	if a.date != a.timestamp[:8] {
		return signedAt, fmt.Errorf("the credential date %q differs from the request time %s", a.date, a.timestamp)
	}
	// Strict order also bounds the canonical request: no header appears twice.
	previous := ""
	for name := range strings.SplitSeq(a.signedHeaders, ";") {
		if name <= previous {
			return signedAt, errors.New("SignedHeaders must be a sorted list of distinct names")
		}
		previous = name
	}
	return signedAt, nil
}

func cutLastElement(path string) (prefix, element string) {
	index := strings.LastIndexByte(path, '/')
	return path[:max(index, 0)], path[index+1:]
}

// checkSignedHeaders requires a signature over host and every x-amz- header.
// x-amz-content-sha256 is always covered, as the payload hash.
func (a *Authorization) checkSignedHeaders(request *Request) error {
	for _, header := range request.Headers {
		required := header.Name == "host" || strings.HasPrefix(header.Name, "x-amz-") && header.Name != "x-amz-content-sha256"
		if required && !a.IsHeaderListed(header.Name) {
			return fmt.Errorf("%w: %s", ErrUnsignedHeader, header.Name)
		}
	}
	return nil
}

// IsParameterSigned reports whether the signature covers the value or the absence
// of that query parameter.
func (a *Authorization) IsParameterSigned(name string) bool {
	return !a.isVersion2 || slices.Contains(version2Parameters, name)
}

// IsHeaderListed reports whether SignedHeaders, of Version 4, has that header.
func (a *Authorization) IsHeaderListed(header string) bool {
	for name := range strings.SplitSeq(a.signedHeaders, ";") {
		if name == header {
			return true
		}
	}
	return false
}
