package cli

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"plenum/internal/export"
)

// importTarget is a running node whose root key is in the environment.
type importTarget struct {
	*devCluster
	client   *s3.Client
	endpoint string
}

func startImportTarget(t *testing.T) *importTarget {
	cluster := createDevCluster(t, 1)
	cluster.start()
	settings, client := cluster.loadConfig(0), cluster.newClient()
	t.Setenv("AWS_ACCESS_KEY_ID", settings.Cluster.RootAccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", settings.Cluster.RootSecretAccessKey)
	return &importTarget{cluster, client, *client.Options().BaseEndpoint}
}

func (n *importTarget) runImport(directory string, flags ...string) (string, error) {
	return runCommand(append([]string{"import", directory, "--endpoint", n.endpoint}, flags...)...)
}

func (n *importTarget) requireImport(directory string, flags ...string) string {
	n.t.Helper()
	output, err := n.runImport(directory, flags...)
	require.NoError(n.t, err, output)
	return output
}

func (n *importTarget) requireSuccess(_ any, err error) {
	n.t.Helper()
	require.NoError(n.t, err)
}

// exportAll stops the node, exports it and starts it again.
func (n *importTarget) exportAll() (directory string) {
	directory = n.t.TempDir()
	n.stop()
	output, err := runCommand("export", directory, "--config", n.getConfigPath(0))
	require.NoError(n.t, err, output)
	n.start()
	return directory
}

func (n *importTarget) putText(key, text string) {
	n.requireSuccess(n.client.PutObject(n.t.Context(), &s3.PutObjectInput{Bucket: new("tiles"), Key: &key, Body: strings.NewReader(text)}))
}

// getText returns "<absent>" for 404.
func (n *importTarget) getText(bucket, key string) string {
	output, err := n.client.GetObject(n.t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	if err != nil {
		require.ErrorContains(n.t, err, "StatusCode: 404")
		return "<absent>"
	}
	defer output.Body.Close()
	text, err := io.ReadAll(output.Body)
	require.NoError(n.t, err)
	return string(text)
}

// putMultipart uploads parts 2 and 7, whose sizes no client would choose.
func (n *importTarget) putMultipart(key string, algorithm types.ChecksumAlgorithm, checksumType types.ChecksumType) {
	ctx, bucket := n.t.Context(), new("tiles")
	upload, err := n.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: &key, ChecksumAlgorithm: algorithm, ChecksumType: checksumType,
		ContentType: new("image/tiff"), Metadata: map[string]string{"rig": "3"}, Tagging: new("stain=DAPI"),
	})
	require.NoError(n.t, err)
	var parts []types.CompletedPart
	for _, part := range []struct{ number, size int32 }{{2, 5<<20 + 3}, {7, 11}} {
		body := make([]byte, part.size)
		_, _ = rand.NewChaCha8([32]byte{byte(part.number)}).Read(body)
		output, err := n.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: &key, UploadId: upload.UploadId, PartNumber: &part.number, Body: bytes.NewReader(body), ChecksumAlgorithm: algorithm,
		})
		require.NoError(n.t, err)
		parts = append(parts, types.CompletedPart{PartNumber: &part.number, ETag: output.ETag})
	}
	n.requireSuccess(n.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}))
}

// putVariedObjects returns how many objects it has put into the new bucket tiles.
func (n *importTarget) putVariedObjects() int {
	ctx, bucket := n.t.Context(), new("tiles")
	n.requireSuccess(n.client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}))
	keys := []string{"a", "a/b", "a//b", "a/", "../x", "50% + é?#&", "line\nbreak", strings.Repeat("k", 1024)}
	for _, key := range keys {
		n.putText(key, key)
	}
	n.putText("empty", "")
	n.putText("large", strings.Repeat("large", 2<<20))
	headers := map[string]string{
		"Content-Type": "image/png", "Cache-Control": "max-age=60,  public", "Content-Disposition": `attachment; filename="é.png"`,
		"Content-Encoding": "gzip", "Content-Language": "de", "Expires": "never", "x-amz-meta-unit": "µm", "x-amz-meta-latin": "\xb5m",
		"x-amz-meta-empty": "", "x-amz-meta-encoded": "=?UTF-8?B?wrVt?=", "x-amz-meta-under_score": "a b",
	}
	var setHeaders []func(*s3.Options)
	for name, value := range headers {
		setHeaders = append(setHeaders, s3.WithAPIOptions(smithyhttp.SetHeaderValue(name, value)))
	}
	n.requireSuccess(n.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: bucket, Key: new("headers"), Body: strings.NewReader("tile"), Tagging: new("a+b=c%2Bd&empty=&%C3%A9=%3D%26"),
	}, setHeaders...))
	n.requireSuccess(n.client.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: bucket, Key: new("no-type"), CopySource: new("tiles/a"), MetadataDirective: types.MetadataDirectiveReplace,
	}))
	algorithms := []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"}
	for _, algorithm := range algorithms {
		n.requireSuccess(n.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: bucket, Key: new(string(algorithm)), Body: strings.NewReader("tile"), ChecksumAlgorithm: algorithm,
		}))
	}
	n.putMultipart("parts/plain", "", "")
	n.putMultipart("parts/composite", "SHA256", types.ChecksumTypeComposite)
	n.putMultipart("parts/full", "CRC32C", types.ChecksumTypeFullObject)
	n.putMultipart("parts/nvme", "CRC64NVME", types.ChecksumTypeFullObject)
	return len(keys) + len(algorithms) + 8
}

// readExport returns each line of the manifest and the bucket list without its time, with the content of each object.
func readExport(t *testing.T, directory string) (entries []any) {
	list, err := os.ReadFile(filepath.Join(directory, export.ManifestName))
	require.NoError(t, err)
	require.NoError(t, export.ReadList(bytes.NewReader(list), func(entry *export.ManifestEntry, invalid *export.LineError) error {
		require.Nil(t, invalid)
		content, err := os.ReadFile(filepath.Join(directory, entry.Path))
		entry.Modified = time.Time{}
		entries = append(entries, *entry, fmt.Sprintf("%x", md5.Sum(content)))
		return err
	}))
	list, err = os.ReadFile(filepath.Join(directory, export.BucketListName))
	require.NoError(t, err)
	require.NoError(t, export.ReadList(bytes.NewReader(list), func(entry *export.BucketEntry, invalid *export.LineError) error {
		require.Nil(t, invalid)
		entry.Created = time.Time{}
		entries = append(entries, *entry)
		return nil
	}))
	return entries
}

func TestImportRestoresEverythingThatAnExportHas(t *testing.T) {
	source := startImportTarget(t)
	objectCount, ctx, bucket := source.putVariedObjects(), t.Context(), new("tiles")
	source.requireSuccess(source.client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("empty")}))
	source.requireSuccess(source.client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			ID: new("old"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("a/")},
			Expiration:                     &types.LifecycleExpiration{Days: new(int32(9))},
			AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(2))},
		}, {
			ID: new("off"), Status: types.ExpirationStatusDisabled, Expiration: &types.LifecycleExpiration{Date: new(time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC))},
		}}},
	}))
	source.requireSuccess(source.client.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: bucket, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"GET"}, ExposeHeaders: []string{"ETag"}, MaxAgeSeconds: new(int32(5))}},
	}}))
	source.requireSuccess(source.client.PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{Bucket: bucket, Policy: new(`{"Statement": [
		{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::tiles/*"}]}`)}))
	directory := source.exportAll()
	// The SDK cannot sign a tab, but other clients can.
	manifest, err := os.ReadFile(filepath.Join(directory, export.ManifestName))
	require.NoError(t, err)
	manifest = bytes.Replace(manifest, []byte(`under_score":"a b"`), []byte(`under_score":"a\tb"`), 1)
	require.NoError(t, os.WriteFile(filepath.Join(directory, export.ManifestName), manifest, 0o644))

	target := startImportTarget(t)
	require.Contains(t, target.requireImport(directory, "--dry-run"), fmt.Sprintf("Objects to import: %d ", objectCount))
	buckets, err := target.client.ListBuckets(ctx, &s3.ListBucketsInput{})
	require.NoError(t, err)
	require.Empty(t, buckets.Buckets)

	output := target.requireImport(directory)
	require.Contains(t, output, fmt.Sprintf("Objects imported: %d ", objectCount))
	require.Contains(t, output, "--settings cors,policy,lifecycle")
	_, err = target.client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: bucket})
	require.ErrorContains(t, err, "NoSuchLifecycleConfiguration")
	_, err = target.client.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: bucket})
	require.ErrorContains(t, err, "NoSuchBucketPolicy")

	output = target.requireImport(directory, "--settings", "cors,policy,lifecycle")
	require.Contains(t, output, fmt.Sprintf("Objects that were there already: %d\n", objectCount))
	require.NotContains(t, output, "Kept")
	require.Contains(t, target.requireImport(directory, "--settings", "policy"), "Kept policy of bucket tiles")
	require.Equal(t, readExport(t, directory), readExport(t, target.exportAll()))
}

func TestImportOverwritesOnlyOnRequest(t *testing.T) {
	node := startImportTarget(t)
	for _, key := range []string{"run-1/deleted", "run-1/overwritten", "run-1/retagged", "run-1/retyped", "run-1/same", "run-2/deleted"} {
		putTile(t, node.client, key)
	}
	node.putMultipart("run-1/scan", "", "")
	directory, ctx, bucket := node.exportAll(), t.Context(), new("tiles")
	for _, key := range []string{"run-1/deleted", "run-2/deleted"} {
		node.requireSuccess(node.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: &key}))
	}
	node.putText("run-1/overwritten", "newer")
	node.putText("run-1/scan", "newer")
	node.putText("run-1/new", "new")
	node.requireSuccess(node.client.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: bucket, Key: new("run-1/retagged")}))
	node.requireSuccess(node.client.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: bucket, Key: new("run-1/retyped"), CopySource: new("tiles/run-1/retyped"), MetadataDirective: "REPLACE", ContentType: new("a/b"),
	}))

	output := node.requireImport(directory, "--include", "tiles/run-1/")
	require.Contains(t, output, `Kept "tiles/run-1/overwritten": the existing object has another ETag`)
	require.Contains(t, output, `Kept "tiles/run-1/retagged": the existing object has the same content, but other tags`)
	require.Contains(t, output, `Kept "tiles/run-1/retyped": the existing object has the same content, but another Content-Type`)
	require.Contains(t, output, "Objects imported: 1 ")
	require.Contains(t, node.requireImport(directory, "--replace", "--dry-run"), `Would replace "tiles/run-1/overwritten"`)
	require.Contains(t, node.requireImport(directory, "--to-bucket", "rescued"), "Objects imported: 7 ")
	require.Equal(t, "tile", node.getText("rescued", "run-1/overwritten"))
	for key, expected := range map[string]string{"run-1/deleted": "tile", "run-1/overwritten": "newer", "run-1/scan": "newer", "run-2/deleted": "<absent>"} {
		require.Equal(t, expected, node.getText("tiles", key), key)
	}

	require.Contains(t, node.requireImport(directory, "--replace"), "Objects replaced: 4\n")
	require.Contains(t, node.requireImport(directory), "Objects that were there already: 7\n")
	require.Equal(t, "tile", node.getText("tiles", "run-1/overwritten"))
	require.Equal(t, "new", node.getText("tiles", "run-1/new"))

	_, err := node.runImport(directory, "--include", "tiles/run-3/")
	require.ErrorContains(t, err, `--include "tiles/run-3/" selects no object`)
}

// writeFirstReleaseExport writes an export of the bucket tiles without ETags, as the first release did. Each key is its path.
func writeFirstReleaseExport(t *testing.T, directory string, contents map[string]string) {
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "tiles"), 0o755))
	var manifest strings.Builder
	for key, content := range contents {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "tiles", key), []byte(content), 0o644))
		fmt.Fprintf(&manifest, `{"path":"tiles/%s","bucket":"tiles","key":"%[1]s","size":%d,"modified":"2026-01-01T00:00:00Z",`+
			`"headers":{"Content-Type":"text/plain"}}`+"\n", key, len(content))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, export.ManifestName), []byte(manifest.String()), 0o644))
}

func TestImportOfAQuarantinePrefersTheLastBatch(t *testing.T) {
	node, directory := startImportTarget(t), t.TempDir()
	for batch := range 10 {
		writeFirstReleaseExport(t, filepath.Join(directory, fmt.Sprint(batch)), map[string]string{"key": fmt.Sprint(batch), fmt.Sprint("only-", batch): "x"})
	}
	writeFirstReleaseExport(t, filepath.Join(directory, ".partial"), map[string]string{"partial": "x"})
	require.NoError(t, os.WriteFile(filepath.Join(directory, "3", export.RecordListName),
		[]byte(`{"kind":"object","name":"tiles/only-0","version":"1","deleted":true}`+"\n"), 0o644))
	output := node.requireImport(directory)
	require.Contains(t, output, "Objects imported: 11 ")
	require.Contains(t, output, "Deletes that were not repeated (see _records.jsonl): 1\n")
	require.Equal(t, []string{"9", "x", "<absent>"}, []string{node.getText("tiles", "key"), node.getText("tiles", "only-0"), node.getText("tiles", "partial")})
	node.putText("key", "newer")
	node.requireImport(directory, "--replace")
	require.Equal(t, "9", node.getText("tiles", "key"))
	head, err := node.client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("tiles"), Key: new("key")})
	require.NoError(t, err)
	require.Equal(t, "text/plain", aws.ToString(head.ContentType))

	require.NoError(t, os.Remove(filepath.Join(directory, "5", export.ManifestName)))
	_, err = node.runImport(directory)
	require.ErrorContains(t, err, filepath.Join(directory, "5")+" has no _manifest.jsonl")
}

func TestImportNamesEachDamagedLineAndFileAndUploadsTheRest(t *testing.T) {
	node := startImportTarget(t)
	for _, key := range []string{"flipped", "intact", "link", "missing", "pipe", "short"} {
		putTile(t, node.client, key)
	}
	node.putMultipart("scan", "", "")
	directory := node.exportAll()
	getPath := func(key string) string { return filepath.Join(directory, "tiles", key) }
	require.NoError(t, os.WriteFile(getPath("flipped"), []byte("tilE"), 0o644))
	require.NoError(t, os.Truncate(getPath("short"), 2))
	require.NoError(t, os.WriteFile(getPath("scan"), make([]byte, 5<<20+14), 0o644))
	outside := filepath.Join(t.TempDir(), "outside")
	require.NoError(t, errors.Join(
		os.Remove(getPath("missing")), os.Rename(getPath("link"), outside), os.Symlink(outside, getPath("link")),
		os.Remove(getPath("pipe")), syscall.Mkfifo(getPath("pipe"), 0o644)))
	manifest, err := os.OpenFile(filepath.Join(directory, export.ManifestName), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	const start = `{"path":"tiles/intact","bucket":"tiles","size":4,`
	_, err = manifest.WriteString(start + `"key":"copy","headers":{"x-amz-copy-source":"tiles/intact"}}` + "\n" +
		start + `"key":"typo","header":{}}` + "\n" + start + `"key":"tag","tags":{"":"x"}}` + "\n" + start + `"key":"torn`)
	require.NoError(t, errors.Join(err, manifest.Close()))

	output, err := node.runImport(directory, "--to-bucket", "rescued")
	require.ErrorContains(t, err, "not imported: 10;", output)
	for _, expected := range []string{
		`"rescued/flipped": the content of "tiles/flipped" does not match`, `"rescued/scan": the content of "tiles/scan" does not match`,
		`"tiles/short" has 2 bytes, but "size" in the manifest is 4`, "tiles/missing: no such file", "tiles/link: path escapes",
		`"tiles/pipe" is not a regular file`, `"headers" has "x-amz-copy-source"`, `line 9: `, `"header"`, "400 InvalidTag", "line 11: ",
	} {
		require.Contains(t, output, expected)
	}
	listing, err := node.client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new("rescued")})
	require.NoError(t, err)
	require.Len(t, listing.Contents, 1)
	require.Equal(t, "tile", node.getText("rescued", "intact"))
	uploads, err := node.client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: new("rescued")})
	require.NoError(t, err)
	require.Empty(t, uploads.Uploads)
}

// startProxy returns the URL of a proxy to the node. intercept can call forward, or answer instead.
func (n *importTarget) startProxy(intercept func(response http.ResponseWriter, request *http.Request, forward http.Handler)) string {
	target, err := url.Parse(n.endpoint)
	require.NoError(n.t, err)
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", target.Host
	}}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { intercept(response, request, proxy) }))
	n.t.Cleanup(server.Close)
	return server.URL
}

func TestImportContinuesAfterLostResponsesAndARefusal(t *testing.T) {
	node, directory, contents := startImportTarget(t), t.TempDir(), map[string]string{}
	for index := range 40 {
		contents[fmt.Sprint(index)] = fmt.Sprint("content ", index)
	}
	writeFirstReleaseExport(t, directory, contents)
	var putCount atomic.Int64
	endpoint := node.startProxy(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method != http.MethodPut || request.URL.Path == "/tiles" {
			forward.ServeHTTP(response, request)
			return
		}
		switch putCount.Add(1) {
		case 3:
			forward.ServeHTTP(httptest.NewRecorder(), request)
			response.WriteHeader(http.StatusServiceUnavailable)
		case 20:
			response.WriteHeader(http.StatusInsufficientStorage)
		default:
			forward.ServeHTTP(response, request)
		}
	})
	output, err := runCommand("import", directory, "--endpoint", endpoint, "--concurrency", "1")
	require.ErrorContains(t, err, "PutObject got 507")
	require.ErrorContains(t, err, "run the same command again")
	require.Contains(t, output, "Objects imported: 17 ")
	require.Contains(t, output, "Objects that were there already: 1\n")
	require.Contains(t, node.requireImport(directory), "Objects imported: 22 ")
	for key, expected := range contents {
		require.Equal(t, expected, node.getText("tiles", key))
	}
}

func TestImportSendsMoreSmallObjectsAtOnceUnlessTheConcurrencyIsSet(t *testing.T) {
	node := startImportTarget(t)
	for _, c := range []struct {
		size, expectedCount int
		flags               []string
	}{{size: 64 << 10, expectedCount: 256}, {size: 64<<10 + 1, expectedCount: 64}, {size: 1, expectedCount: 3, flags: []string{"--concurrency", "3"}}} {
		directory, contents := t.TempDir(), map[string]string{}
		for index := range c.expectedCount + 5 {
			contents[fmt.Sprint(index)] = strings.Repeat("x", c.size)
		}
		writeFirstReleaseExport(t, directory, contents)
		var putCount, heldCount atomic.Int64
		released := make(chan struct{})
		endpoint := node.startProxy(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if request.Method != http.MethodPut || request.URL.Path == "/tiles" {
				forward.ServeHTTP(response, request)
				return
			}
			_, _ = io.Copy(io.Discard, request.Body)
			if putCount.Add(1) == int64(c.expectedCount) {
				time.Sleep(100 * time.Millisecond)
				heldCount.Store(putCount.Load())
				close(released)
			}
			select {
			case <-released:
			case <-time.After(waitTimeout):
			}
		})
		requireCommand(t, append([]string{"import", directory, "--endpoint", endpoint}, c.flags...)...)
		require.EqualValues(t, []int64{int64(c.expectedCount), int64(len(contents))}, []int64{heldCount.Load(), putCount.Load()})
	}
}

func TestImportKeepsAWriteThatArrivesAfterItsCheck(t *testing.T) {
	node := startImportTarget(t)
	putTile(t, node.client, "tile")
	node.putMultipart("scan", "", "")
	directory := node.exportAll()
	node.putText("tile", "replaceable")
	node.requireSuccess(node.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("tiles"), Key: new("scan")}))
	endpoint := node.startProxy(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Header.Get("If-Match") != "" || request.Method == http.MethodPost && request.URL.Query().Has("uploadId") {
			node.putText(strings.TrimPrefix(request.URL.Path, "/tiles/"), "concurrent")
		}
		forward.ServeHTTP(response, request)
	})
	for key, flag := range map[string]string{"tile": "--replace", "scan": "--replace=false"} {
		output, err := runCommand("import", directory, "--endpoint", endpoint, "--include", "tiles/"+key, flag)
		require.NoError(t, err, output)
		require.Contains(t, output, `Kept "tiles/`+key)
		require.Equal(t, "concurrent", node.getText("tiles", key))
	}
}

func TestImportStopsAtARuleThatWouldDeleteItsObjects(t *testing.T) {
	node, directory := startImportTarget(t), t.TempDir()
	writeFirstReleaseExport(t, directory, map[string]string{"key": "x"})
	putTile(t, node.client, "other")
	node.requireSuccess(node.client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: new("tiles"), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{
			{ID: new("accident"), Status: types.ExpirationStatusEnabled, Expiration: &types.LifecycleExpiration{Date: new(time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC))}},
		}},
	}))
	_, err := node.runImport(directory)
	require.ErrorContains(t, err, `the lifecycle rule "accident" of bucket tiles has been due since`)
}

func TestImportReportsAnInterruptedExport(t *testing.T) {
	node, directory := startImportTarget(t), t.TempDir()
	putTile(t, node.client, "key")
	node.stop()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	command := NewCommand()
	command.SetArgs([]string{"export", directory, "--config", node.getConfigPath(0)})
	require.ErrorIs(t, command.ExecuteContext(ctx), context.Canceled)
	node.start()
	output, err := node.runImport(directory)
	require.Error(t, err)
	require.Contains(t, output, "the export did not finish")
}

func TestImportRefusesWrongArguments(t *testing.T) {
	node, directory := startImportTarget(t), t.TempDir()
	writeFirstReleaseExport(t, directory, map[string]string{"key": "x"})
	emptyDirectory := t.TempDir()
	writeFirstReleaseExport(t, emptyDirectory, nil)
	t.Setenv("AWS_ENDPOINT_URL", "")
	for expected, arguments := range map[string][]string{
		"pass --endpoint":               {directory},
		"expected a URL":                {directory, "--endpoint", "node-0:9000"},
		"neither an export nor":         {filepath.Join(directory, "tiles"), "--endpoint", node.endpoint},
		"nothing to import":             {emptyDirectory, "--endpoint", node.endpoint},
		"no such file":                  {filepath.Join(directory, "absent"), "--endpoint", node.endpoint},
		"expected any of cors,policy,l": {directory, "--endpoint", node.endpoint, "--settings", "all"},
		"--concurrency is 0":            {directory, "--endpoint", node.endpoint, "--concurrency", "0"},
	} {
		_, err := runCommand(append([]string{"import"}, arguments...)...)
		require.ErrorContains(t, err, expected)
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	_, err := node.runImport(directory)
	require.ErrorContains(t, err, "403 SignatureDoesNotMatch")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	_, err = node.runImport(directory)
	require.ErrorContains(t, err, "no credentials")
}
