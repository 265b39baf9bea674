package bench

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"plenum/internal/bench/client"
	"plenum/internal/bench/dataset"
)

var (
	bucketPattern     = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
	credentialPattern = regexp.MustCompile(`^[A-Za-z0-9._+=@-]{0,256}$`)
)

// target is the system under test.
type target struct {
	endpoints  []client.Endpoint
	options    client.Options
	bucket     string
	skipETags  bool
	serverPIDs []int
}

// targetFlags holds a target's command-line form.
type targetFlags struct {
	target
	accessKey, secretKey, region string
	endpointURLs                 []string
	caFile, linkRate             string
	processes                    []string
}

func (flags *targetFlags) addFlags(set *pflag.FlagSet) {
	set.StringSliceVar(&flags.endpointURLs, "endpoints", nil, "S3 endpoint URLs (default $PLENUM_ENDPOINTS, else $AWS_ENDPOINT_URL)")
	set.StringVar(&flags.accessKey, "access-key", "", "access key (default $AWS_ACCESS_KEY_ID)")
	set.StringVar(&flags.secretKey, "secret-key", "", "secret key (default $AWS_SECRET_ACCESS_KEY, which other users cannot see)")
	set.StringVar(&flags.region, "region", "", "signing region (default $AWS_REGION, else us-east-1)")
	set.StringVar(&flags.caFile, "ca-file", "", "PEM certificates that HTTPS endpoints are verified with (default $AWS_CA_BUNDLE, else the system's)")
	set.StringVar(&flags.bucket, "bucket", "plenum-bench", "bucket, created if absent")
	set.BoolVar(&flags.options.SignPayload, "signed-payload", false, "sign each request body's SHA-256 instead of UNSIGNED-PAYLOAD")
	set.BoolVar(&flags.options.ChunkPayload, "chunked-payload", false, "send PUT bodies as aws-chunked: with a CRC32 trailer, or signed with --signed-payload")
	set.DurationVar(&flags.options.Timeout, "timeout", 20*time.Second, "timeout of each request, and of its wait for a free connection")
	set.BoolVar(&flags.options.UseHTTP2, "http2", false, "use HTTP/2: by ALPN for HTTPS, and by prior knowledge otherwise")
	set.StringVar(&flags.linkRate, "link-rate", "", "bytes per second of each connection in each direction, such as 1.5MB (default unlimited)")
	// Saves the generator 1.5 ms of CPU per MB written or first read. Off because it weakens verification; turn it on
	// for servers whose ETag is not an MD5, or for uniform reads of large objects (journal/load-generator.md).
	set.BoolVar(&flags.skipETags, "skip-etags", false, "do not compare ETags with the MD5 of the body")
	set.StringSliceVar(&flags.processes, "server-pids", nil, "pids or pid files of local server processes whose CPU time is reported")
}

func (flags *targetFlags) buildTarget() (*target, error) {
	built := flags.target
	options := &built.options
	accessKey := cmp.Or(flags.accessKey, os.Getenv("AWS_ACCESS_KEY_ID"))
	secretKey := cmp.Or(flags.secretKey, os.Getenv("AWS_SECRET_ACCESS_KEY"))
	region := cmp.Or(flags.region, os.Getenv("AWS_REGION"), "us-east-1")
	if accessKey != "" && secretKey != "" {
		options.Credentials = client.NewCredentials(accessKey, secretKey, region)
	}
	urls := cmp.Or(strings.Join(flags.endpointURLs, ","), os.Getenv("PLENUM_ENDPOINTS"), os.Getenv("AWS_ENDPOINT_URL"))
	switch {
	case urls == "":
		return nil, errors.New("no endpoint: set --endpoints, PLENUM_ENDPOINTS or AWS_ENDPOINT_URL")
	case !bucketPattern.MatchString(built.bucket):
		return nil, fmt.Errorf("--bucket %q: expected 3 to 63 lowercase letters, digits, '.' and '-'", built.bucket)
	case !credentialPattern.MatchString(accessKey) || !credentialPattern.MatchString(region):
		return nil, fmt.Errorf("access key %q or region %q does not match %s", accessKey, region, credentialPattern)
	case options.ChunkPayload && (options.UseHTTP2 || options.Credentials == nil):
		return nil, errors.New("--chunked-payload requires credentials, and excludes --http2")
	case options.Timeout <= 0:
		return nil, fmt.Errorf("--timeout %v: expected a positive duration", options.Timeout)
	}
	rootCAs, err := readCertificates(cmp.Or(flags.caFile, os.Getenv("AWS_CA_BUNDLE")))
	if err != nil {
		return nil, err
	}
	if flags.linkRate != "" {
		if options.LinkRate, err = dataset.ParseSize(flags.linkRate); err != nil {
			return nil, fmt.Errorf("--link-rate: %w", err)
		}
	}
	for url := range strings.SplitSeq(urls, ",") {
		endpoint, err := client.ParseEndpoint(url, rootCAs)
		if err != nil {
			return nil, err
		}
		if slices.Contains(built.getURLs(), endpoint.URL) {
			return nil, fmt.Errorf("endpoint %s is listed twice", endpoint.URL)
		}
		built.endpoints = append(built.endpoints, endpoint)
	}
	for _, process := range flags.processes {
		pid, err := resolvePID(process)
		if err != nil {
			return nil, err
		}
		built.serverPIDs = append(built.serverPIDs, pid)
	}
	if _, err := readProcessSeconds(built.serverPIDs); err != nil {
		return nil, fmt.Errorf("--server-pids: %w", err)
	}
	return &built, nil
}

func (target *target) getURLs() []string {
	urls := make([]string, len(target.endpoints))
	for index, endpoint := range target.endpoints {
		urls[index] = endpoint.URL
	}
	return urls
}

// readCertificates returns nil, meaning the system's authorities, for an empty path.
func readCertificates(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}
