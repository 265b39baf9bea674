package bench

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"plenum/internal/bench/dataset"
	"plenum/internal/sigv4"
)

const testAccessKey, testSecretKey = "TESTKEY", "test-secret"

type storedObject struct {
	body             []byte
	etag, generation string
}

// testServer is an in-memory S3 bucket on net/http. It is correct unless bug names a planted one.
type testServer struct {
	mutex           sync.Mutex
	bug             string
	objects         map[string]storedObject
	parts           map[string]map[int][]byte
	remoteAddresses map[string]bool
	anonymousCount  int
}

func newTestServer() *testServer {
	return &testServer{objects: map[string]storedObject{}, parts: map[string]map[int][]byte{}, remoteAddresses: map[string]bool{}}
}

func (server *testServer) plantBug(bug string) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.bug = bug
}

func (server *testServer) getObjects() map[string]storedObject {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return maps.Clone(server.objects)
}

// hasValidSignature signs the request again with the AWS SDK, which shares no code with the generator.
func hasValidSignature(request *http.Request, body []byte) bool {
	authorization, payloadHash := request.Header.Get("Authorization"), request.Header.Get("X-Amz-Content-Sha256")
	unsigned := &http.Request{Method: request.Method, URL: new(*request.URL), Host: request.Host, Header: request.Header.Clone()}
	signingTime, _ := time.Parse(sigv4.TimeFormat, request.Header.Get("X-Amz-Date"))
	credentials := aws.Credentials{AccessKeyID: testAccessKey, SecretAccessKey: testSecretKey}
	err := signer.NewSigner().SignHTTP(request.Context(), credentials, unsigned, payloadHash, "s3", "us-east-1", signingTime)
	return err == nil && unsigned.Header.Get("Authorization") == authorization &&
		(payloadHash == sigv4.UnsignedPayload || payloadHash == fmt.Sprintf("%x", sha256.Sum256(body)))
}

func writeError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
}

func computeETag(body []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(body)) }

func (server *testServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	isAnonymous := request.Header.Get("Authorization") == ""
	isPermitted := hasValidSignature(request, body) || (isAnonymous && request.Method == http.MethodGet)
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.remoteAddresses[request.RemoteAddr] = true
	if isAnonymous {
		server.anonymousCount++
	}
	_, key, _ := strings.Cut(request.URL.Path[1:], "/")
	query := request.URL.Query()
	switch {
	case !isPermitted:
		writeError(writer, http.StatusForbidden, "AccessDenied")
	case query.Has("list-type"):
		server.listObjects(writer, request)
	case query.Has("delete"):
		var document struct {
			Keys []string `xml:"Object>Key"`
		}
		_ = xml.Unmarshal(body, &document)
		if server.bug == "unreported delete" {
			document.Keys = document.Keys[1:]
		}
		for _, key := range document.Keys {
			server.deleteObject(key)
			fmt.Fprintf(writer, "<Deleted><Key>%s</Key></Deleted>", key)
		}
	case key == "":
	case server.bug == "overload":
		writeError(writer, http.StatusServiceUnavailable, "SlowDown")
	case query.Has("uploads") || query.Has("uploadId"):
		server.handleMultipart(writer, request, key, body)
	case request.Method == http.MethodPut:
		server.putObject(writer, request, key, body)
	case request.Method == http.MethodDelete:
		server.deleteObject(key)
		writer.WriteHeader(http.StatusNoContent)
	default:
		server.getObject(writer, request, key)
	}
}

func (server *testServer) deleteObject(key string) {
	if server.bug != "lost delete" {
		delete(server.objects, key)
	}
}

func (server *testServer) putObject(writer http.ResponseWriter, request *http.Request, key string, body []byte) {
	stored := storedObject{body, computeETag(body), request.Header.Get(dataset.GenerationHeader)}
	if source := request.Header.Get("X-Amz-Copy-Source"); source != "" {
		_, sourceKey, _ := strings.Cut(source[1:], "/")
		if stored = server.objects[sourceKey]; server.bug == "empty copy" {
			stored.body = nil
		}
		defer fmt.Fprintf(writer, "<CopyObjectResult><ETag>%s</ETag></CopyObjectResult>", stored.etag)
	}
	previous, exists := server.objects[key]
	switch {
	case request.Header.Get("If-None-Match") == "*" && (exists || server.bug == "false 412"):
		writeError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
		return
	case server.bug == "lost put", server.bug == "stale read" && exists:
	case server.bug == "stale body with new metadata" && exists:
		server.objects[key] = storedObject{previous.body, stored.etag, stored.generation}
	default:
		server.objects[key] = stored
	}
	writer.Header().Set("ETag", server.distortETag(stored.etag))
}

func (server *testServer) distortETag(etag string) string {
	if server.bug == "wrong ETag" {
		return computeETag([]byte(etag))
	}
	return etag
}

func (server *testServer) getObject(writer http.ResponseWriter, request *http.Request, key string) {
	stored, exists := server.objects[key]
	if !exists || server.bug == "false 404" {
		writeError(writer, http.StatusNotFound, "NoSuchKey")
		return
	}
	body := bytes.Clone(stored.body)
	writer.Header().Set("ETag", server.distortETag(stored.etag))
	writer.Header().Set(dataset.GenerationHeader, stored.generation)
	switch server.bug {
	case "flipped byte":
		body[len(body)-1] ^= 1
	case "short body":
		body = body[:len(body)-1]
	case "long body":
		body = append(body, 0)
	case "ignored range":
		request.Header.Del("Range")
	case "disconnect":
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = writer.Write(body[:len(body)-1])
		return
	}
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(body))
}

func (server *testServer) handleMultipart(writer http.ResponseWriter, request *http.Request, key string, body []byte) {
	switch {
	case request.URL.Query().Has("uploads"):
		server.parts[key] = map[int][]byte{}
		fmt.Fprint(writer, "<UploadId>a b+c&amp;d</UploadId>")
	case request.URL.Query().Get("uploadId") != "a b+c&d":
		writeError(writer, http.StatusNotFound, "NoSuchUpload")
	case request.Method == http.MethodPut:
		partNumber, _ := strconv.Atoi(request.URL.Query().Get("partNumber"))
		server.parts[key][partNumber] = body
		writer.Header().Set("ETag", computeETag(body))
	default:
		var digests []byte
		var parts [][]byte
		var document struct {
			PartNumbers []int `xml:"Part>PartNumber"`
		}
		_ = xml.Unmarshal(body, &document)
		for _, partNumber := range document.PartNumbers {
			digest := md5.Sum(server.parts[key][partNumber])
			digests, parts = append(digests, digest[:]...), append(parts, server.parts[key][partNumber])
		}
		if server.bug == "reordered parts" {
			slices.Reverse(parts)
		}
		etag := fmt.Sprintf(`"%x-%d"`, md5.Sum(digests), len(parts))
		server.objects[key] = storedObject{body: bytes.Join(parts, nil), etag: etag}
		fmt.Fprintf(writer, "<ETag>%s</ETag>", strings.ReplaceAll(server.distortETag(etag), `"`, "&#34;"))
	}
}

func (server *testServer) listObjects(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	var entries []string
	for _, key := range slices.Sorted(maps.Keys(server.objects)) {
		suffix, hasPrefix := strings.CutPrefix(key, query.Get("prefix"))
		size := len(server.objects[key].body)
		if server.bug == "wrong listed size" {
			size++
		}
		if directory, _, isNested := strings.Cut(suffix, "/"); hasPrefix && isNested && query.Has("delimiter") {
			entries = append(entries, fmt.Sprintf("<CommonPrefixes><Prefix>%s%s/</Prefix></CommonPrefixes>", query.Get("prefix"), directory))
		} else if hasPrefix && key > query.Get("start-after") {
			entries = append(entries, fmt.Sprintf("<Contents><Key>%s</Key><Size>%d</Size></Contents>", key, size))
		}
	}
	entries = slices.Compact(entries)
	switch server.bug {
	case "first entry missing":
		entries = entries[1:]
	case "last entry missing":
		entries = entries[:len(entries)-1]
	}
	if maxKeys, err := strconv.Atoi(query.Get("max-keys")); err == nil && server.bug != "ignored max-keys" {
		entries = entries[:min(len(entries), maxKeys)]
	}
	fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", strings.Join(entries, ""))
}
