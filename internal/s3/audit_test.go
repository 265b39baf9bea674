package s3_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/audit"
	"plenum/internal/catalog"
	"plenum/internal/s3"
	"plenum/internal/testcluster"
)

func readAuditEvents(t *testing.T, path string) (events []audit.Event, summaries []string) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range bytes.Lines(text) {
		var event audit.Event
		require.NoError(t, json.Unmarshal(line, &event))
		events = append(events, event)
		summaries = append(summaries, fmt.Sprint(event.KeyName, " ", event.Operation, " ", event.Status, " ", event.Bucket, event.Keys))
	}
	return events, summaries
}

func TestAuditLogHasDeletesOverwritesAndSettings(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	log := audit.Open(directory, audit.MinSize, slog.New(slog.DiscardHandler))
	e := startEndpoint(t, s3.Options{Audit: log})
	key := e.createAccessKey(map[string]catalog.Right{"tiles/a/": catalog.RightWrite})
	send := func(method, target, body string, headers ...string) response {
		return e.send(e.signRequest(e.newRequest(method, target, body, headers...), key))
	}
	send("PUT", "/tiles/a/key", "new")
	overwrite := send("PUT", "/tiles/a/key", "overwrite", "X-Forwarded-For", strings.Repeat("x", 5000), "X-Forwarded-For", "192.0.2.7")
	send("GET", "/tiles/a/key", "")
	send("PUT", "/tiles/a/key", "conditional", "If-Match", "*")
	send("PUT", "/tiles/a/key", "refused", "If-None-Match", "*")
	for range 2 {
		send("PUT", "/tiles/a/copy", "", "x-amz-copy-source", "tiles/a/key")
		upload := "/tiles/a/scan?uploadId=" + *e.createUpload("a/scan", "", "")
		send("PUT", upload+"&partNumber=1", "")
		send("POST", upload, emptyPartXML)
	}
	send("PUT", "/tiles/a/key?tagging", "<Tagging><TagSet/></Tagging>")
	send("DELETE", "/tiles/a/key", "")
	send("PUT", "/tiles/a/key", "new again")
	send("DELETE", "/tiles/b/key", "")
	send("POST", "/tiles?delete", "<Delete><Object><Key>a/copy</Key></Object><Object><Key>b/key</Key></Object><Object><Key>a/scan</Key></Object></Delete>")
	send("PUT", "/tiles", "")
	send("DELETE", "/tiles", "")
	forged := key
	forged.SecretAccessKey = "another secret"
	e.send(e.signRequest(e.newRequest("DELETE", "/tiles/a/key", ""), forged))
	e.send(e.newRequest("DELETE", "/tiles/a/key", ""))
	e.sendSigned("PUT", "/tiles?policy", publicReadPolicy)
	e.sendSigned("PUT", "/other", "")
	e.sendSigned("DELETE", "/other", "")

	// The node that answers has missed the first write.
	dropped := e.cluster.Drop(testcluster.Requests("Apply").To(0))
	content := catalog.Source{Bucket: "tiles", Key: "a/key"}
	_, err := e.cluster.Nodes[1].GetCatalog().CopyObject(e.ctx, testcluster.NewRootCaller(), "tiles", "a/missed", content, catalog.CopyOptions{})
	require.NoError(t, err)
	send("PUT", "/tiles/a/missed", "overwrite")
	dropped.Disable()
	log.Close()

	events, summaries := readAuditEvents(t, filepath.Join(directory, "objects.log"))
	require.Equal(t, []string{
		"test PutObject 200 tiles[a/key]", "test PutObject 200 tiles[a/key]", "test CopyObject 200 tiles[a/copy]",
		"test CompleteMultipartUpload 200 tiles[a/scan]", "test PutObjectTagging 200 tiles[a/key]",
		"test DeleteObject 204 tiles[a/key]", "test DeleteObjects 204 tiles[a/copy a/scan]", "test PutObject 200 tiles[a/missed]",
	}, summaries)
	_, summaries = readAuditEvents(t, filepath.Join(directory, "objects.refused.log"))
	require.Equal(t, []string{
		"test PutObject 412 tiles[a/key]", "test DeleteObject 403 tiles[b/key]", "test DeleteObjects 403 tiles[b/key]", "test DeleteBucket 403 tiles[]",
	}, summaries)
	require.Equal(t, key.AccessKeyID, events[0].AccessKeyID)
	require.Equal(t, overwrite.header.Get("x-amz-request-id"), events[0].RequestID)
	require.Regexp(t, `^127\.0\.0\.1:\d+$`, events[0].Client)
	require.Regexp(t, `^x{189}, 192\.0\.2\.7$`, events[0].ForwardedFor)
	_, summaries = readAuditEvents(t, filepath.Join(directory, "admin.log"))
	require.Equal(t, []string{"root PutBucketPolicy 204 tiles[]", "root CreateBucket 200 other[]", "root DeleteBucket 204 other[]"}, summaries)
}

func TestRefusedRequestsDoNotDisplaceADeleteFromTheAuditLog(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	log := audit.Open(directory, audit.MinSize, slog.New(slog.DiscardHandler))
	e := startEndpoint(t, s3.Options{Audit: log})
	key := e.createAccessKey(map[string]catalog.Right{"tiles": catalog.RightWrite})
	require.Equal(t, 204, e.send(e.signRequest(e.newRequest("DELETE", "/tiles/a%26b", ""), key)).status)
	require.NoError(t, e.cluster.Nodes[0].GetCatalog().RevokeAccessKey(e.ctx, key.AccessKeyID))
	name := strings.Repeat("x", 5000)
	e.send(e.signRequest(e.newRequest("DELETE", "/"+name+"/"+name, ""), key))
	e.send(e.signRequest(e.newRequest("PUT", "/tiles/key", ""), key))
	log.Close()

	text, err := os.ReadFile(filepath.Join(directory, "objects.log"))
	require.NoError(t, err)
	require.Equal(t, 1, bytes.Count(text, []byte("\n")))
	require.Contains(t, string(text), `"a&b"`)
	_, summaries := readAuditEvents(t, filepath.Join(directory, "objects.refused.log"))
	require.Equal(t, []string{"test DeleteObject 400 " + name[:63] + "[" + name[:1024] + "]", "test PutObject 403 tiles[key]"}, summaries)
}
