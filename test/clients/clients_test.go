package clients_test

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/test/harness"
)

func TestClientsWorkWithDefaultSettings(t *testing.T) {
	scenarios := []struct {
		name string
		run  func(*testing.T, *session)
	}{
		{"sync", checkSync}, {"metadata", checkMetadata}, {"multipart", checkMultipart}, {"presign", checkPresign},
		{"pagination", checkPagination}, {"keys", checkUnnormalizedKeys}, {"rights", checkRights},
	}
	runForEachEndpoint(t, func(t *testing.T, d *deployment) {
		for _, client := range programs {
			t.Run(client.name, func(t *testing.T) {
				t.Parallel()
				requireClient(t, client.name)
				for _, scenario := range scenarios {
					if scenario.name == "keys" && !client.preservesKeys {
						continue
					}
					t.Run(scenario.name, func(t *testing.T) {
						t.Parallel()
						scenario.run(t, d.newSession(t, client, client.name+"-"+scenario.name))
					})
				}
			})
		}
		t.Run("zarr", func(t *testing.T) {
			t.Parallel()
			checkZarr(t, d)
		})
		t.Run("conditions", func(t *testing.T) {
			t.Parallel()
			checkConditionalWrites(t, d)
		})
		t.Run("manual", func(t *testing.T) {
			t.Parallel()
			checkManual(t, d)
		})
	})
}

func checkSync(t *testing.T, s *session) {
	files := map[string][]byte{"empty": {}, "level/0/large tile": generateContent(0, 3<<20)}
	for index, name := range []string{
		"plain", "a b", "a+b", "a%20b", "100%", "a&b<c>", `'single' "double"`, "a=b;c,d", "a#b", "a?b", "~$@!(x)", "细胞/µm-é-🔬", "c d/e+f/g",
	} {
		files[name] = generateContent(index+1, 16_000+index)
	}
	for name, content := range files {
		s.writeFile("source/"+name, content)
	}
	s.runScript(s.sync, "source/", s.getRemotePath("tree/"))
	names := slices.Sorted(maps.Keys(files))
	require.Len(t, listKeys(t, s.bucket, ""), len(names))
	s.requireListing("tree/", names)

	// An upload would drop the tag, so the tag shows that the second sync skipped the object.
	unchangedKey, tags := "tree/a b", []types.Tag{{Key: new("synced"), Value: new("once")}}
	_, err := s.bucket.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{Bucket: &s.bucket.Name, Key: &unchangedKey, Tagging: &types.Tagging{TagSet: tags}})
	require.NoError(t, err)
	files["a+b"] = []byte("changed")
	s.writeFile("source/a+b", files["a+b"])
	s.runScript(s.sync, "source/", s.getRemotePath("tree/"))
	tagging, err := s.bucket.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: &s.bucket.Name, Key: &unchangedKey})
	require.NoError(t, err)
	require.Equal(t, tags, tagging.TagSet, "the second sync uploaded an unchanged file")

	s.runScript(s.sync, s.getRemotePath("tree/"), "destination/")
	for name, content := range files {
		requireObject(t, s.bucket, "tree/"+name, content)
		s.requireFile("destination/"+name, content)
	}
	for _, name := range []string{"empty", "a b", "a+b", "a%20b", "细胞/µm-é-🔬"} {
		s.runScript(s.copy, s.getRemotePath("tree/"+name), s.getRemotePath("tree/copy of "+name))
		requireObject(t, s.bucket, "tree/copy of "+name, files[name])
	}

	require.NoError(t, s.bucket.Put(t.Context(), "tree-sibling", nil))
	s.runScript(s.removeRecursive, s.getRemotePath("tree/"))
	require.Equal(t, []string{"tree-sibling"}, listKeys(t, s.bucket, ""))
}

func checkMetadata(t *testing.T, s *session) {
	content := generateContent(1, 70_000)
	s.writeFile("tile", content)
	s.runScript(s.uploadWithMetadata, "tile", s.getRemotePath("tile"))
	s.runScript(s.copy, s.getRemotePath("tile"), s.getRemotePath("copy"))
	for _, key := range []string{"tile", "copy"} {
		header := requireObject(t, s.bucket, key, content).Header
		require.Equal(t, "dapi", header.Get("x-amz-meta-stain"), key)
		require.Equal(t, "image/x-tile", header.Get("Content-Type"), key)
	}
	output := s.runScript(s.showMetadata, s.getRemotePath("copy"))
	require.Contains(t, output, "dapi")
	require.Contains(t, output, "image/x-tile")
	s.runScript(s.remove, s.getRemotePath("tile"))
	require.Equal(t, []string{"copy"}, listKeys(t, s.bucket, ""))
}

func checkMultipart(t *testing.T, s *session) {
	content := generateContent(2, s.multipartSize+1)
	s.writeFile("scan", content)
	s.runScript(s.uploadMultipart, "scan", s.getRemotePath("scans/a b+c"))
	require.Regexp(t, `^"[0-9a-f]{32}-\d+"$`, requireObject(t, s.bucket, "scans/a b+c", content).Header.Get("ETag"))
	s.runScript(s.copy, s.getRemotePath("scans/a b+c"), s.getRemotePath("scans/copy"))
	s.runScript(s.remove, s.getRemotePath("scans/a b+c"))
	s.runScript(s.copy, s.getRemotePath("scans/copy"), "downloaded")
	s.requireFile("downloaded", content)
	s.runScript(s.removeRecursive, s.getRemotePath("scans/"))
	require.Empty(t, listKeys(t, s.bucket, ""))
}

func checkPresign(t *testing.T, s *session) {
	key, content := "tiles/a b+c%é", generateContent(3, 20_000)
	require.NoError(t, s.bucket.Put(t.Context(), key, content))
	require.NoError(t, s.bucket.Put(t.Context(), key+"2", content))
	output := s.runScript(s.presign, s.getRemotePath(key))
	url := regexp.MustCompile(`https?://\S+\?\S+`).FindString(output)
	require.NotEmpty(t, url, output)
	fetchURL := func(url string, expectedStatus int) []byte {
		response, err := s.deployment.HTTPClient.Get(url)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, expectedStatus, response.StatusCode, url)
		return body
	}
	requireContent(t, key, content, fetchURL(url, http.StatusOK))
	fetchURL(strings.Replace(url, "?", "2?", 1), http.StatusForbidden)
}

// checkPagination uses more keys than one listing page or DeleteObjects request holds.
func checkPagination(t *testing.T, s *session) {
	var names []string
	var group errgroup.Group
	group.SetLimit(64)
	for index := range 1010 {
		name := fmt.Sprintf("%04d a+b%%é", index)
		names = append(names, name)
		group.Go(func() error { return s.bucket.Put(t.Context(), "pages/"+name, []byte(name)) })
	}
	require.NoError(t, group.Wait())
	s.requireListing("pages/", names)
	s.runScript(s.removeRecursive, s.getRemotePath("pages/"))
	require.Empty(t, listKeys(t, s.bucket, ""))
}

func checkUnnormalizedKeys(t *testing.T, s *session) {
	names := []string{"../x", "a", "a//b", "a/b", strings.Repeat("k", 1024-len("keys/"))}
	for _, name := range names {
		s.writeFile("tile", []byte(name))
		s.runScript(s.copy, "tile", s.getRemotePath("keys/"+name))
	}
	for _, name := range names {
		requireObject(t, s.bucket, "keys/"+name, []byte(name))
	}
	s.requireListing("keys/", names)
	s.runScript(s.removeRecursive, s.getRemotePath("keys/"))
	require.Empty(t, listKeys(t, s.bucket, ""))
}

// runKeyCommand runs a subcommand of plenum key through node.
func runKeyCommand(t *testing.T, node *harness.Node, arguments ...string) []byte {
	output, err := node.NewCommand(append([]string{"key"}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return output
}

// createAccessKey returns a new key with those options of plenum key create.
func (d *deployment) createAccessKey(t *testing.T, options ...string) (key accessKey) {
	arguments := append([]string{"create", t.Name(), "--json"}, options...)
	require.NoError(t, json.Unmarshal(runKeyCommand(t, d.Nodes[len(d.Nodes)-1], arguments...), &key))
	return key
}

func checkRights(t *testing.T, s *session) {
	requireDenied := func(script string, arguments ...string) {
		t.Helper()
		_, err := s.tryScript(script, arguments...)
		require.Error(t, err, script)
		require.Regexp(t, `(?i)Access ?Denied|Forbidden|Insufficient permissions|InvalidAccessKeyId|access key`, err.Error())
	}
	content := generateContent(4, 20_000)
	s.writeFile("tile", content)
	s.writeFile("replacement", []byte("replacement"))
	s.key = s.deployment.createAccessKey(t, "--write", s.bucket.Name)
	s.runScript(s.copy, "tile", s.getRemotePath("tiles/0"))

	s.key = s.deployment.createAccessKey(t, "--read", s.bucket.Name)
	s.runScript(s.copy, s.getRemotePath("tiles/0"), "downloaded")
	s.requireFile("downloaded", content)
	s.requireListing("tiles/", []string{"0"})
	requireDenied(s.copy, "replacement", s.getRemotePath("tiles/0"))
	requireDenied(s.remove, s.getRemotePath("tiles/0"))
	requireObject(t, s.bucket, "tiles/0", content)

	runKeyCommand(t, s.deployment.Nodes[3], "revoke", s.key.ID)
	// The next two scripts use the nodes that have already accepted the key.
	s.runCount = 1
	requireDenied(s.copy, s.getRemotePath("tiles/0"), "after-revocation")
	requireDenied(s.list, s.getRemotePath("tiles/"))
}

// checkConditionalWrites runs each client with its option against overwriting.
func checkConditionalWrites(t *testing.T, d *deployment) {
	const boto3 = `python -c "import boto3; boto3.client('s3').put_object(Bucket='conditions', Key='$1', Body=b'tile', $2)"`
	const s3fs = `python -c "import s3fs; s3fs.S3FileSystem().pipe_file('conditions/$1', b'tile', $2)"`
	bucket := d.createBucket(t, "conditions")
	for _, test := range []struct{ client, script, option, expectedError string }{
		{"aws", `aws s3 cp $2 tile "s3://conditions/$1"`, "--no-overwrite", ""},
		{"boto3", boto3, "IfNoneMatch='*'", "PreconditionFailed"},
		{"zarr", s3fs, "mode='create'", "FileExistsError"},
	} {
		t.Run(test.client, func(t *testing.T) {
			requireClient(t, test.client)
			s := d.newShell(t)
			s.writeFile("tile", []byte("tile"))
			s.runScript(test.script, test.client, test.option)
			requireObject(t, bucket, test.client, []byte("tile"))

			require.NoError(t, bucket.Put(t.Context(), test.client, []byte("other")))
			if _, err := s.tryScript(test.script, test.client, test.option); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			requireObject(t, bucket, test.client, []byte("other"))
		})
	}
}

func checkZarr(t *testing.T, d *deployment) {
	requireClient(t, "zarr")
	bucket, s := d.createBucket(t, "zarr"), d.newShell(t)
	// One chunk of the 64 is never written, and each array has one metadata object.
	for layout, objectCount := range map[string]int{"chunked": 63 + 1, "sharded": 4 + 1} {
		runStep := func(step string) {
			s.runScript(`python "$TESTDATA/zarr_client.py" "$@"`, step, "s3://zarr/"+layout)
		}
		runStep("write_" + layout)
		require.Len(t, listKeys(t, bucket, layout+"/"), objectCount)
		runStep("verify_and_update")
		runStep("verify_and_delete")
		require.Empty(t, listKeys(t, bucket, layout+"/"))
	}
}
