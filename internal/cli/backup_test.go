package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/backup/feed"
	"plenum/internal/config"
	"plenum/internal/export"
	"plenum/internal/record"
)

func requireCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := runCommand(arguments...)
	require.NoError(t, err, output)
	return output
}

// initFollower returns the path of a new follower's configuration.
func (n *importTarget) initFollower(flags ...string) string {
	directory := n.t.TempDir()
	requireCommand(n.t, append([]string{"backup", "init", "--config", n.getConfigPath(0), "--dir", directory}, flags...)...)
	return filepath.Join(directory, config.BackupFileName)
}

// readSortedExport is readExport without the order of the manifest, on which the conflict markers in the paths depend.
func readSortedExport(t *testing.T, directory string) (lines []string) {
	entries := readExport(t, directory)
	for index := 0; index < len(entries); index++ {
		line := entries[index : index+1]
		if object, isObject := entries[index].(export.ManifestEntry); isObject {
			object.Path = ""
			index++
			line = []any{object, entries[index]}
		}
		encoded, err := json.Marshal(line)
		require.NoError(t, err)
		lines = append(lines, string(encoded))
	}
	slices.Sort(lines)
	return lines
}

func TestRestoreFromAnS3TargetHasEverythingThatAnExportHas(t *testing.T) {
	vault := startImportTarget(t)
	vault.requireSuccess(vault.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("vault")}))
	vaultKeyID, vaultSecret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	t.Setenv(targetKeyIDVariable, vaultKeyID)
	t.Setenv(targetSecretVariable, vaultSecret)

	source := startImportTarget(t)
	objectCount, ctx, bucket := source.putVariedObjects(), t.Context(), new("tiles")
	source.requireSuccess(source.client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("empty")}))
	source.requireSuccess(source.client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			ID: new("old"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("a/")},
			Expiration: &types.LifecycleExpiration{Days: new(int32(9))},
		}}},
	}))
	source.requireSuccess(source.client.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: bucket, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"GET"}}},
	}}))
	source.requireSuccess(source.client.PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{Bucket: bucket, Policy: new(`{"Statement": [
		{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::tiles/*"}]}`)}))
	configPath := source.initFollower("--to", "s3://vault/lab a+b/", "--target-endpoint", vault.endpoint)
	require.Contains(t, requireCommand(t, "backup", "run", "--config", configPath, "--once"), fmt.Sprintf(": %d objects", objectCount))
	expected := readSortedExport(t, source.exportAll())
	source.stop()

	from := []string{"--from", "s3://vault/lab a+b", "--target-endpoint", vault.endpoint}
	runOnBackup := func(arguments ...string) string {
		return requireCommand(t, slices.Concat([]string{"backup"}, arguments, from)...)
	}
	require.Contains(t, runOnBackup("verify", "--work-dir", t.TempDir()), fmt.Sprintf("Intact versions of objects: %d ", objectCount-1))
	directory := t.TempDir()
	runOnBackup("restore", "--to-dir", directory, "--work-dir", t.TempDir())
	require.Equal(t, expected, readSortedExport(t, directory))
	require.NoFileExists(t, filepath.Join(directory, export.IncompleteName))

	restored := startImportTarget(t)
	output := runOnBackup("restore", "--endpoint", restored.endpoint, "--work-dir", t.TempDir())
	require.Contains(t, output, fmt.Sprintf("Objects restored: %d ", objectCount))
	require.Contains(t, output, "--settings cors,policy,lifecycle")
	output = runOnBackup("restore", "--endpoint", restored.endpoint, "--settings", "cors,policy,lifecycle", "--work-dir", t.TempDir())
	require.Contains(t, output, fmt.Sprintf("Objects that were there already: %d\n", objectCount))
	require.Equal(t, expected, readSortedExport(t, restored.exportAll()))

	t.Setenv(targetSecretVariable, "wrong")
	_, err := runCommand(append([]string{"backup", "list"}, from...)...)
	require.ErrorContains(t, err, "403 SignatureDoesNotMatch")
	t.Setenv(targetKeyIDVariable, "")
	_, err = runCommand(append([]string{"backup", "list"}, from...)...)
	require.ErrorContains(t, err, "credentials of its own")
	require.Contains(t, requireCommand(t, "backup", "list", "--config", configPath), "A backup of all buckets")
}

func listCheckpoints(t *testing.T, target string) (listing backupListing) {
	output, err := runCommand("backup", "list", "--from", target, "--json")
	if err == nil {
		require.NoError(t, json.Unmarshal([]byte(output), &listing))
	}
	return listing
}

func TestRunningFollowerShowsInTheStatusAndRestoresAPrefixToAMoment(t *testing.T) {
	node, target := startImportTarget(t), filepath.Join(t.TempDir(), "target")
	for _, key := range []string{"run-1/deleted", "run-1/overwritten", "run-2/deleted"} {
		putTile(t, node.client, key)
	}
	configPath := node.initFollower("--name", "off\tsite", "--to", target)
	document, err := os.ReadFile(configPath)
	require.NoError(t, err)
	// An editor on Windows has saved the file.
	edited := "\ufeff" + strings.NewReplacer("interval = '5s'", "interval = '100ms'", "max_lag = '15m0s'", "max_lag = '2s'", "\n", "\r\n").Replace(string(document))
	require.NoError(t, os.WriteFile(configPath, []byte(edited), 0o600))
	process := exec.Command(os.Args[0], "backup", "run", "--config", configPath)
	process.Env = append(os.Environ(), commandVariable+"=1")
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Process.Kill() })

	waitForObjectCount := func(count int64) {
		require.Eventually(t, func() bool { return listCheckpoints(t, target).Latest.ObjectCount == count }, waitTimeout, pollInterval)
	}
	waitForObjectCount(3)
	_, err = runCommand("backup", "run", "--config", configPath, "--once")
	require.ErrorContains(t, err, "another follower uses")
	beforeAccident := listCheckpoints(t, target).Latest.Time.In(time.FixedZone("", 2*3600)).Format(time.RFC3339Nano)
	node.putText("run-1/overwritten", "newer")
	for _, key := range []string{"run-1/deleted", "run-2/deleted"} {
		node.requireSuccess(node.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("tiles"), Key: &key}))
	}
	waitForObjectCount(1)
	require.NoError(t, errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()))

	var status admin.Status
	require.Eventually(t, func() bool {
		return json.Unmarshal([]byte(requireCommand(t, "status", "--json", "--config", node.getConfigPath(0))), &status) == nil &&
			slices.ContainsFunc(status.Conditions, func(condition admin.Condition) bool { return condition.Code == "backup_lagging" })
	}, waitTimeout, pollInterval)
	require.Equal(t, "off\tsite", status.Backups[0].Name)
	require.False(t, status.Backups[0].CheckpointTime.IsZero())
	require.Regexp(t, `(?m)^"off\\tsite" +PLNB\w+ +\d{4}-\S+ +\d+ s`, requireCommand(t, "status", "--config", node.getConfigPath(0)))

	restore := []string{"backup", "restore", "--from", target, "--endpoint", node.endpoint, "--work-dir", t.TempDir(), "--include", "tiles/run-1/", "--time", beforeAccident}
	require.Contains(t, requireCommand(t, restore...), `Kept "tiles/run-1/overwritten"`)
	for key, expected := range map[string]string{"run-1/deleted": "tile", "run-1/overwritten": "newer", "run-2/deleted": "<absent>"} {
		require.Equal(t, expected, node.getText("tiles", key), key)
	}
	requireCommand(t, append(restore, "--replace")...)
	require.Equal(t, "tile", node.getText("tiles", "run-1/overwritten"))
}

func TestRestoreNamesDamagedObjectsAndResumes(t *testing.T) {
	node, target := startImportTarget(t), t.TempDir()
	putTile(t, node.client, "a")
	node.putText("a/b", "beside a file")
	node.putText("damaged", "content to be damaged")
	node.putMultipart("scan", "", "")
	requireCommand(t, "backup", "run", "--once", "--to", target, "--config", node.initFollower())
	expected := readSortedExport(t, node.exportAll())
	packs, err := filepath.Glob(filepath.Join(target, "packs/*/*"))
	require.NoError(t, err)
	intact, err := os.ReadFile(packs[0])
	require.NoError(t, err)
	damaged := []byte(strings.Replace(string(intact), "to be", "is be", 1))
	damaged[len(damaged)-100]++
	require.NoError(t, os.WriteFile(packs[0], damaged, 0o600))

	directory := t.TempDir()
	for _, arguments := range [][]string{{"verify"}, {"restore", "--to-dir", directory}, {"restore", "--endpoint", node.endpoint, "--to-bucket", "rescued"}} {
		output, err := runCommand(slices.Concat([]string{"backup"}, arguments, []string{"--from", target, "--work-dir", t.TempDir()})...)
		require.Error(t, err)
		require.Regexp(t, `(?m)^Failed "\w+/damaged": .*packs/\S+ has content with a wrong checksum$`, output)
		require.Regexp(t, `(?m)^Failed "\w+/scan": .*packs/\S+ has content with a wrong checksum$`, output)
		require.Equal(t, 2, strings.Count(output, "Failed"), output)
	}
	require.Equal(t, []string{"tile", "<absent>", "<absent>"}, []string{node.getText("rescued", "a"), node.getText("rescued", "damaged"), node.getText("rescued", "scan")})
	require.NoFileExists(t, filepath.Join(directory, "tiles/damaged"))
	require.NoFileExists(t, filepath.Join(directory, "tiles/scan"))

	// A power loss has also left one file without its content.
	require.NoError(t, os.WriteFile(packs[0], intact, 0o600))
	torn := filepath.Join(directory, "tiles/a")
	if info, err := os.Stat(torn); err == nil && info.IsDir() {
		torn += "%="
	}
	require.NoError(t, os.WriteFile(torn, make([]byte, len("tile")), 0o644))
	restore := []string{"backup", "restore", "--from", target, "--to-dir", directory, "--work-dir", t.TempDir()}
	_, err = runCommand(append(restore, "--include", "tiles/a")...)
	require.ErrorContains(t, err, "has an unfinished copy of something else")
	output := requireCommand(t, restore...)
	require.Contains(t, output, "Objects restored: 3 ")
	require.Contains(t, output, "Objects that were there already: 1\n")
	require.Equal(t, expected, readSortedExport(t, directory))
	_, err = runCommand(restore...)
	require.ErrorContains(t, err, "is not empty")

	verify := []string{"backup", "verify", "--from", target, "--work-dir", t.TempDir()}
	requireCommand(t, verify...)
	require.NoError(t, os.RemoveAll(filepath.Join(target, "copy")))
	_, err = runCommand(verify...)
	require.ErrorContains(t, err, "nothing is lost yet, but 4 files")
}

func TestFailedRequestToAnS3TargetIsReportedAtItsFirstAttempt(t *testing.T) {
	node := startImportTarget(t)
	node.requireSuccess(node.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("vault")}))
	t.Setenv(targetKeyIDVariable, os.Getenv("AWS_ACCESS_KEY_ID"))
	t.Setenv(targetSecretVariable, os.Getenv("AWS_SECRET_ACCESS_KEY"))
	var failsNext atomic.Bool
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host, _ = strings.Cut(node.endpoint, "://")
	}}
	vault := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if failsNext.Swap(false) {
			response.WriteHeader(http.StatusServiceUnavailable)
		} else {
			proxy.ServeHTTP(response, request)
		}
	}))
	defer vault.Close()
	configPath := node.initFollower("--to", "s3://vault", "--target-endpoint", vault.URL, "--exclude", "vault")
	failsNext.Store(true)
	require.Contains(t, requireCommand(t, "backup", "run", "--once", "--config", configPath), `will be repeated" error="a request got 503`)
	failsNext.Store(true)
	require.Contains(t, requireCommand(t, "backup", "list", "--config", configPath), "Warning: the target fails: a request got 503")
}

func TestFollowerCredentialOnlyReadsObjectsUntilItIsRevoked(t *testing.T) {
	node, ctx := startImportTarget(t), t.Context()
	putTile(t, node.client, "a")
	var key admin.AccessKey
	require.NoError(t, json.Unmarshal([]byte(requireCommand(t, "key", "create", "viewer", "--read", "tiles", "--json", "--config", node.getConfigPath(0))), &key))
	settings, err := config.LoadBackup(node.initFollower())
	require.NoError(t, err)
	address, credential := node.loadConfig(0).Peer.Listen, feed.Credential(settings.Credential)
	transport, err := feed.Dial(ctx, address, credential)
	require.NoError(t, err)
	defer transport.Close()
	client := feed.Client{Transport: transport}
	results, err := client.ReadRecords(ctx, []string{"otiles/a"})
	require.NoError(t, err)
	require.EqualValues(t, len("tile"), results[0].Record.Size)

	for _, recordKey := range []string{"k" + key.ID, "k" + credential.ID, ""} {
		_, err = client.ReadRecords(ctx, []string{"otiles/a", recordKey})
		require.ErrorContains(t, err, "a follower cannot read the record")
		_, err = client.ReadBodies(ctx, []record.KeyVersion{{Key: recordKey}})
		require.ErrorContains(t, err, "a follower cannot read the record")
	}
	for _, other := range []feed.Credential{{ID: credential.ID, Secret: "wrong"}, {ID: key.ID, Secret: key.Secret}, {ID: "PLNB", Secret: credential.Secret}} {
		_, err = feed.Dial(ctx, address, other)
		require.ErrorContains(t, err, "does not accept the follower's credential")
	}
	_, err = node.client.ListBuckets(ctx, &s3.ListBucketsInput{}, func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(credential.ID, credential.Secret, "")
	})
	require.ErrorContains(t, err, "InvalidAccessKeyId")

	requireCommand(t, "key", "revoke", "backup", "--config", node.getConfigPath(0))
	_, err = client.ReadRecords(ctx, []string{"otiles/a"})
	require.ErrorIs(t, err, feed.ErrRevoked)
}

func TestBackupCommandsNameBadInput(t *testing.T) {
	directory, empty := t.TempDir(), t.TempDir()
	writeConfig := func(document string) string {
		path := filepath.Join(t.TempDir(), config.BackupFileName)
		const rest = "\n[credential]\nid = 'PLNB'\nsecret = 's'\n[members]\na = '127.0.0.1:1'\n"
		require.NoError(t, os.WriteFile(path, []byte(document+rest), 0o600))
		return path
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "plenum-backup.json"), []byte(`{"format": 2}`), 0o600))
	for expected, arguments := range map[string][]string{
		"there is no backup in":                     {"list", "--from", empty},
		"has format 2, and this release reads":      {"verify", "--from", directory},
		"no such file or directory":                 {"list", "--from", filepath.Join(empty, "absent")},
		"expected a directory or s3://BUCKET":       {"list", "--from", "https://vault.invalid/lab"},
		"no backup is named":                        {"restore"},
		"expected a time with its zone":             {"restore", "--from", empty, "--time", "2031-05-04 09:30"},
		"none of the others can be":                 {"restore", "--from", empty, "--to-dir", empty, "--replace"},
		`no target: set "to"`:                       {"run", "--config", writeConfig("")},
		"backup.toml:1: retension: unknown key":     {"run", "--config", writeConfig("retension = '7d'")},
		"retention: expected a non-negative":        {"run", "--config", writeConfig("retention = 30")},
		"retention: expected at least 1m0s, got 7s": {"run", "--config", writeConfig(""), "--retention", "7s"},
		"a prefix has no wildcard":                  {"run", "--config", writeConfig("include = ['tiles/raw/*']")},
		"exclude: expected BUCKET[/PREFIX]":         {"run", "--config", writeConfig("exclude = ['/tiles']")},
	} {
		_, err := runCommand(append([]string{"backup"}, arguments...)...)
		require.ErrorContains(t, cmp.Or(err, errors.New("success")), expected)
	}
}

// listVersionTexts returns the content of each version of key, oldest first, and "<marker>" for a delete marker.
func (n *importTarget) listVersionTexts(bucket, key string) (texts []string) {
	page, err := n.client.ListObjectVersions(n.t.Context(), &s3.ListObjectVersionsInput{Bucket: &bucket, Prefix: &key})
	require.NoError(n.t, err)
	textsByTime := map[time.Time]string{}
	for _, marker := range page.DeleteMarkers {
		textsByTime[*marker.LastModified] = "<marker>"
	}
	for _, version := range page.Versions {
		output, err := n.client.GetObject(n.t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key, VersionId: version.VersionId})
		require.NoError(n.t, err)
		text, err := io.ReadAll(output.Body)
		require.NoError(n.t, errors.Join(err, output.Body.Close()))
		textsByTime[*version.LastModified] = string(text)
	}
	for _, modified := range slices.SortedFunc(maps.Keys(textsByTime), time.Time.Compare) {
		texts = append(texts, textsByTime[modified])
	}
	return texts
}

func TestRestoreRepeatsTheVersionsOfEachKey(t *testing.T) {
	node, target, ctx := startImportTarget(t), t.TempDir(), t.Context()
	deleteKey := func(key string) {
		node.requireSuccess(node.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new("tiles"), Key: &key}))
	}
	const edited = "edited + é"
	putTile(t, node.client, edited)
	node.requireSuccess(node.client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: new("tiles"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))
	rules := []types.LifecycleRule{{
		ID: new("old"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("x")},
		Expiration:                  &types.LifecycleExpiration{ExpiredObjectDeleteMarker: new(true)},
		NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(9)), NewerNoncurrentVersions: new(int32(2))},
	}}
	node.requireSuccess(node.client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: new("tiles"), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	}))
	deleteKey(edited)
	node.putText(edited, "second")
	node.putText(edited, "the current version")
	node.putText("deleted", "only")
	deleteKey("deleted")
	node.putText("single", "single")
	requireCommand(t, "backup", "run", "--once", "--to", target, "--config", node.initFollower())
	restore := func(flags ...string) (string, error) {
		return runCommand(append([]string{"backup", "restore", "--from", target, "--work-dir", t.TempDir()}, flags...)...)
	}
	requireRestore := func(flags ...string) string {
		output, err := restore(append(flags, "--endpoint", node.endpoint)...)
		require.NoError(t, err, output)
		return output
	}
	expected := map[string][]string{edited: {"tile", "<marker>", "second", "the current version"}, "deleted": {"only", "<marker>"}, "single": {"single"}}

	require.Contains(t, requireRestore("--to-bucket", "copy", "--dry-run"), "Objects to restore: 7 ")
	require.Contains(t, requireRestore("--to-bucket", "copy", "--settings", "lifecycle"), "Objects restored: 7 ")
	require.Contains(t, requireRestore("--to-bucket", "copy"), "Objects that were there already: 7\n")
	restoredRules, err := node.client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: new("copy")})
	require.NoError(t, err)
	require.Equal(t, rules, restoredRules.Rules)
	// An interruption has left only the first three versions.
	newest, err := node.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new("copy"), Key: new(edited)})
	require.NoError(t, err)
	node.requireSuccess(node.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new("copy"), Key: new(edited), VersionId: newest.VersionId}))
	require.Contains(t, requireRestore("--to-bucket", "copy"), "Objects restored: 1 ")
	for key, texts := range expected {
		require.Equal(t, texts, node.listVersionTexts("copy", key))
	}

	// In the original bucket, the same state is the work of a client.
	newest, err = node.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new("tiles"), Key: new(edited)})
	require.NoError(t, err)
	node.requireSuccess(node.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new("tiles"), Key: new(edited), VersionId: newest.VersionId}))
	deleteKey("single")
	require.Contains(t, requireRestore(), `Kept "tiles/`+edited+`": the existing object has another ETag`)
	require.Equal(t, []string{"second", "single", "<absent>"}, []string{node.getText("tiles", edited), node.getText("tiles", "single"), node.getText("tiles", "deleted")})

	node.requireSuccess(node.client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("plain")}))
	_, err = restore("--endpoint", node.endpoint, "--to-bucket", "plain")
	require.ErrorContains(t, err, "add --settings versioning, or --current-only")
	require.Contains(t, requireRestore("--to-bucket", "plain", "--current-only"), "Objects restored: 2 ")
	require.Equal(t, []string{"the current version"}, node.listVersionTexts("plain", edited))

	directory := t.TempDir()
	_, err = restore("--to-dir", directory)
	require.NoError(t, err)
	null, err := os.ReadFile(filepath.Join(directory, "_versions/tiles", edited, "null"))
	require.NoError(t, err)
	require.Equal(t, "tile", string(null))
	require.NoFileExists(t, filepath.Join(directory, "tiles/deleted"))
	require.Contains(t, node.requireImport(directory, "--to-bucket", "imported"), "Objects imported: 7 ")
	for key, texts := range expected {
		require.Equal(t, texts, node.listVersionTexts("imported", key))
	}

	packs, err := filepath.Glob(filepath.Join(target, "packs/*/*"))
	require.NoError(t, err)
	intact, err := os.ReadFile(packs[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(packs[0], []byte(strings.Replace(string(intact), "current", "damaged", 1)), 0o600))
	_, err = restore("--endpoint", node.endpoint, "--to-bucket", "partial")
	require.ErrorContains(t, err, "not restored: 1;")
	require.Equal(t, "<absent>", node.getText("partial", edited), "an earlier version stands in for the current one")
}

// Never write that backup anew. If this fails, the change breaks existing backups.
func TestBackupOfFormat1StaysRestorable(t *testing.T) {
	restoreFiles := func(flags ...string) map[string]string {
		directory, files := t.TempDir(), map[string]string{}
		requireCommand(t, append([]string{"backup", "restore", "--from", "testdata/backup-format-1", "--to-dir", directory, "--work-dir", t.TempDir()}, flags...)...)
		require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				content, readError := os.ReadFile(filepath.Join(directory, path))
				files[path], err = string(content), readError
			}
			return err
		}))
		return files
	}
	first := restoreFiles("--time", "2027-01-10T08:26:26.100Z")
	require.Equal(t, []string{"tile", "deleted", "part"}, []string{first["tiles/tile"], first["tiles/deleted"], first["tiles/scan"]})
	require.Contains(t, first[export.ManifestName], `{"path":"tiles/tile","bucket":"tiles","key":"tile","size":4,"modified":"2027-01-10T08:26:25Z",`+
		`"etag":"13181d8cc01e390bf64c9e4b0d7a79f3","headers":{"Content-Type":"image/png","x-amz-meta-rig":"3"},"tags":{"stain":"DAPI"},"checksum":{"algorithm":"SHA256"`)
	require.Contains(t, first[export.ManifestName], `"etag":"1819d1a8700e59901a48215b8577ac07-1","parts":[{"number":3,"size":4,`)

	last := restoreFiles()
	require.Contains(t, last[export.BucketListName], `"versioned":true,"cors":[{"AllowedOrigins":["*"]`)
	maps.DeleteFunc(last, func(path, _ string) bool { return strings.HasSuffix(path, ".jsonl") })
	require.Equal(t, map[string]string{
		"tiles/tile": "tile", "tiles/edited": "second", "_versions/tiles/edited/000664b2f277753b4717ab0985601a00": "first",
		"_versions/tiles/scan/null": "part", "_versions/tiles/scan/000664b2f277753e4717ab0985601a00": "",
	}, last)
	requireCommand(t, "backup", "verify", "--from", "testdata/backup-format-1", "--work-dir", t.TempDir())
}

func TestRestoreLocksVersionsOnlyOnRequest(t *testing.T) {
	node, target, ctx := startImportTarget(t), t.TempDir(), t.Context()
	node.requireSuccess(node.client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("tiles"), ObjectLockEnabledForBucket: new(true)}))
	until := time.Now().Add(time.Hour).Truncate(time.Millisecond).UTC()
	for _, input := range []*s3.PutObjectInput{
		{Key: new("edited"), ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: &until},
		{Key: new("edited")},
		{Key: new("held"), ObjectLockLegalHoldStatus: types.ObjectLockLegalHoldStatusOn},
	} {
		input.Bucket, input.Body = new("tiles"), strings.NewReader("the same content")
		node.requireSuccess(node.client.PutObject(ctx, input))
	}
	configuration := &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled, Rule: &types.ObjectLockRule{
		DefaultRetention: &types.DefaultRetention{Mode: types.ObjectLockRetentionModeGovernance, Days: new(int32(3))},
	}}
	node.requireSuccess(node.client.PutObjectLockConfiguration(ctx, &s3.PutObjectLockConfigurationInput{Bucket: new("tiles"), ObjectLockConfiguration: configuration}))
	requireCommand(t, "backup", "run", "--once", "--to", target, "--config", node.initFollower())
	describeLocks := func(bucket string) (locks []string) {
		page, err := node.client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &bucket})
		require.NoError(t, err)
		for _, version := range page.Versions {
			head, err := node.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &bucket, Key: version.Key, VersionId: version.VersionId})
			require.NoError(t, err)
			locks = append(locks, fmt.Sprint(head.ObjectLockMode, head.ObjectLockLegalHoldStatus, head.ObjectLockRetainUntilDate))
		}
		return locks
	}
	restore := []string{"backup", "restore", "--from", target, "--endpoint", node.endpoint, "--work-dir", t.TempDir(), "--to-bucket"}
	require.Contains(t, requireCommand(t, append(restore, "later")...), "--settings locks")
	require.Equal(t, []string{"<nil>", "<nil>", "<nil>"}, describeLocks("later"))
	for _, bucket := range []string{"later", "at-once", "tiles"} {
		requireCommand(t, append(restore, bucket, "--settings", "locks")...)
		require.Equal(t, []string{"<nil>", "COMPLIANCE" + until.String(), "ON<nil>"}, describeLocks(bucket), bucket)
		restored, err := node.client.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: &bucket})
		require.NoError(t, err)
		require.Equal(t, configuration, restored.ObjectLockConfiguration)
	}
}
