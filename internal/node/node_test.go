package node

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/config"
)

const waitTimeout, pollInterval = time.Minute, 10 * time.Millisecond

// testNode runs a node in this process, on real sockets and files.
type testNode struct {
	t        *testing.T
	settings *config.Config
	admin    *admin.Client
	logPath  string
	// stop drains the node and returns the result of Run.
	stop func() error
	// expectedStopError is a part of that result, or "" if it must be nil.
	expectedStopError string
}

// newCluster configures nodes on a random loopback address, so that their ports are free.
func newCluster(t *testing.T, size int) []*testNode {
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	var members []config.Member
	for index := range size {
		members = append(members, config.Member{Name: fmt.Sprint("n", index), Host: host, Port: 23700 + index})
	}
	configs, err := config.Generate(members)
	require.NoError(t, err)
	var nodes []*testNode
	for _, settings := range configs {
		directory := t.TempDir()
		settings.Storage.DataDirectory, settings.Storage.WitnessDirectory = filepath.Join(directory, "data"), filepath.Join(directory, "witness")
		settings.Storage.IndexCacheSize.Bytes, settings.S3.DrainDelay.Duration = 8<<20, 0
		nodes = append(nodes, &testNode{
			t: t, settings: settings, logPath: filepath.Join(directory, "log"), admin: admin.NewClient(settings.Admin.Listen, settings.Cluster.AdminToken),
		})
	}
	return nodes
}

func (n *testNode) start() {
	log, err := os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(n.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		defer log.Close()
		result <- Run(ctx, n.settings, slog.New(slog.NewJSONHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug})))
	}()
	stop := sync.OnceValue(func() error { cancel(); return <-result })
	n.stop = stop
	n.t.Cleanup(func() {
		if n.expectedStopError == "" {
			require.NoError(n.t, stop())
		} else {
			require.ErrorContains(n.t, stop(), n.expectedStopError)
		}
	})
}

func startNodes(nodes []*testNode) {
	for _, node := range nodes {
		node.start()
	}
	waitUntilVoting(nodes)
}

func waitUntilVoting(nodes []*testNode) {
	for _, node := range nodes {
		node.waitForStatus(func(status *admin.Status) bool { return status.Ready && status.VotingCount == len(nodes) })
	}
}

func (n *testNode) waitForStatus(condition func(*admin.Status) bool) (status *admin.Status) {
	n.t.Helper()
	var err error
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if status, err = n.admin.GetStatus(n.t.Context()); err == nil && condition(status) {
			return status
		}
	}
	n.t.Fatalf("timeout; last status %+v, error %v, log:\n%s", status, err, n.readLog())
	return nil
}

func (n *testNode) readLog() string {
	log, err := os.ReadFile(n.logPath)
	require.NoError(n.t, err)
	return string(log)
}

func (n *testNode) newClient(id, secret string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: aws.String("http://" + n.settings.S3.Listen), Region: n.settings.S3.Region, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(id, secret, ""), RetryMaxAttempts: 1,
	})
}

func (n *testNode) newRootClient() *s3.Client {
	return n.newClient(n.settings.Cluster.RootAccessKeyID, n.settings.Cluster.RootSecretAccessKey)
}

func (n *testNode) putTile() {
	_, err := n.newRootClient().CreateBucket(n.t.Context(), &s3.CreateBucketInput{Bucket: new("tiles")})
	require.NoError(n.t, err)
	require.NoError(n.t, putTile(n.newRootClient()))
}

func putTile(client *s3.Client) error {
	_, err := client.PutObject(context.Background(), &s3.PutObjectInput{Bucket: new("tiles"), Key: new("tile"), Body: strings.NewReader("content")})
	return err
}

func checkTile(client *s3.Client) error {
	output, err := client.GetObject(context.Background(), &s3.GetObjectInput{Bucket: new("tiles"), Key: new("tile")})
	if err != nil {
		return err
	}
	defer output.Body.Close()
	if content, err := io.ReadAll(output.Body); err != nil || string(content) != "content" {
		return fmt.Errorf("read %q: %w", content, err)
	}
	return nil
}

// fetchURL returns the status and body of a response, or 0 if there is none.
func fetchURL(method, url string) (int, string) {
	request, _ := http.NewRequest(method, url, nil)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func hasCondition(status *admin.Status, code string) bool {
	return slices.ContainsFunc(status.Conditions, func(condition admin.Condition) bool { return condition.Code == code })
}

func TestStatusAndMetricsFollowTheCluster(t *testing.T) {
	nodes := newCluster(t, 3)
	startNodes(nodes)
	nodes[0].putTile()
	require.NoError(t, checkTile(nodes[1].newRootClient()))
	_, err := nodes[0].admin.CreateFollower(t.Context(), "offsite")
	require.NoError(t, err)
	nodes[1].waitForStatus(func(status *admin.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool {
			return node.ObjectCount != 1 || node.Digest != status.Nodes[0].Digest
		})
	})

	require.NoError(t, nodes[2].stop())
	status := nodes[1].waitForStatus(func(status *admin.Status) bool { return status.Nodes[2].BehindSeconds > 0 })
	require.Equal(t, admin.StateUnreachable, status.Nodes[2].State)
	_, page := fetchURL(http.MethodGet, "http://"+nodes[1].settings.Admin.Listen+"/")
	require.Contains(t, page, "Degraded: 2 of 3 nodes vote")
	_, metrics := fetchURL(http.MethodGet, "http://"+nodes[1].settings.Admin.Listen+"/metrics")
	for _, line := range []string{
		"plenum_objects 1", "plenum_failure_tolerance 0", `plenum_condition{code="unreachable",member="n2",severity="warning"} 1`,
		`plenum_s3_requests_total{code="2xx",operation="GetObject"} 1`, `plenum_peer_connected{peer="n0"} 1`,
	} {
		require.Contains(t, metrics, "\n"+line+"\n")
	}
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	nodeRules, _, _ := strings.Cut(string(rules), "- name: plenum-gateway") // Package gateway checks the others.
	for _, name := range regexp.MustCompile(`plenum_\w+`).FindAllString(nodeRules, -1) {
		require.Regexp(t, "\n"+name+"[ {]", metrics, "an alert rule uses a metric that does not exist")
	}
}

func TestKeysAreReplicatedAndSecretsStayOutOfLogsAndStatus(t *testing.T) {
	nodes := newCluster(t, 3)
	startNodes(nodes)
	nodes[0].putTile()
	key, err := nodes[0].admin.CreateAccessKey(t.Context(), admin.AccessKey{Name: "viewer", Read: []string{"tiles"}, Consistency: "available"})
	require.NoError(t, err)
	viewer := nodes[2].newClient(key.ID, key.Secret)
	require.NoError(t, checkTile(viewer))
	require.ErrorContains(t, putTile(viewer), "AccessDenied")

	keys, err := nodes[1].admin.ListAccessKeys(t.Context())
	require.NoError(t, err)
	require.Equal(t, []admin.AccessKey{{ID: key.ID, Name: "viewer", Read: []string{"tiles"}, Consistency: "available", AllowAvailable: true, Created: key.Created}}, keys)
	require.NoError(t, nodes[1].admin.RevokeAccessKey(t.Context(), key.ID))
	require.ErrorContains(t, checkTile(viewer), "InvalidAccessKeyId")
	require.ErrorContains(t, nodes[1].admin.RevokeAccessKey(t.Context(), key.ID), "does not exist")
	_, err = nodes[0].admin.CreateAccessKey(t.Context(), admin.AccessKey{Name: "no rights"})
	require.ErrorContains(t, err, "at least one bucket")

	var auditLog []byte
	for index, expected := range []string{
		`"CreateAccessKey","status":200,"key_name":"admin token","client":"127[^{]*{"access_key_id":"` + key.ID + `","name":"viewer","read":\["tiles"\]`,
		`"RevokeAccessKey","status":200,.*` + key.ID + `.*\n.*"RevokeAccessKey","status":404`,
	} {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			text, _ := os.ReadFile(filepath.Join(nodes[index].settings.Storage.DataDirectory, "audit", "admin.log"))
			require.Regexp(t, expected, string(text))
			auditLog = append(auditLog, text...)
		}, waitTimeout, pollInterval)
	}
	require.Contains(t, string(auditLog), `"operation":"CreateBucket"`)

	for _, node := range nodes {
		output, cluster := node.readLog()+string(auditLog), node.settings.Cluster
		for _, path := range []string{"/", "/metrics", "/v1/status"} {
			code, body := fetchURL(http.MethodGet, "http://"+node.settings.Admin.Listen+path)
			require.Equal(t, http.StatusOK, code)
			output += body
		}
		for _, secret := range []string{key.Secret, cluster.AdminToken, cluster.PeerSecret, cluster.RootSecretAccessKey} {
			require.NotContains(t, output, secret)
		}
	}
}

func TestActionsAndProfilesNeedTheToken(t *testing.T) {
	nodes := newCluster(t, 1)
	startNodes(nodes)
	address := nodes[0].settings.Admin.Listen
	for _, route := range []string{
		"GET /v1/keys", "POST /v1/keys", "DELETE /v1/keys/x", "POST /v1/vouch", "POST /v1/recover",
		"POST /v1/accept-loss", "POST /v1/finish-upgrade", "GET /v1/revert-damaged", "POST /v1/revert-damaged",
		"GET /debug/pprof/heap", "GET /debug/pprof/profile", "GET /debug/pprof/trace",
	} {
		method, path, _ := strings.Cut(route, " ")
		for _, user := range []string{"", "admin:wrong@"} {
			code, _ := fetchURL(method, "http://"+user+address+path)
			require.Equal(t, http.StatusUnauthorized, code, route)
		}
	}
	code, _ := fetchURL(http.MethodGet, "http://admin:"+nodes[0].settings.Cluster.AdminToken+"@"+address+"/debug/pprof/heap")
	require.Equal(t, http.StatusOK, code)
}

func TestDrainTurnsReadyOffAndFinishesRequestInFlight(t *testing.T) {
	nodes := newCluster(t, 1)
	node := nodes[0]
	node.settings.S3.DrainDelay.Duration = 2 * time.Second
	startNodes(nodes)
	node.putTile()
	pidPath := filepath.Join(node.settings.Storage.DataDirectory, "..", "pid")
	pid, err := os.ReadFile(pidPath)
	require.NoError(t, err)
	require.Equal(t, strconv.Itoa(os.Getpid())+"\n", string(pid))

	presigned, err := s3.NewPresignClient(node.newRootClient()).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new("tiles"), Key: new("slow")})
	require.NoError(t, err)
	connection, err := net.Dial("tcp", node.settings.S3.Listen)
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: 4\r\nExpect: 100-continue\r\n\r\n",
		strings.TrimPrefix(presigned.URL, "http://"+node.settings.S3.Listen), node.settings.S3.Listen)
	readStatus := func() int {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusContinue, readStatus())

	go node.stop() //nolint:errcheck // The call below checks the same result.
	for _, expected := range []int{http.StatusServiceUnavailable, 0} {
		require.Eventually(t, func() bool {
			code, _ := fetchURL(http.MethodGet, "http://"+node.settings.S3.Listen+"/-/ready")
			return code == expected
		}, waitTimeout, pollInterval)
	}
	fmt.Fprint(connection, "tile")
	require.Equal(t, http.StatusOK, readStatus())
	require.NoError(t, node.stop())
	require.NoFileExists(t, pidPath)
}

func TestVouchEndsRecoveryAfterPowerLossWithDeadMember(t *testing.T) {
	nodes := newCluster(t, 3)
	startNodes(nodes)
	nodes[0].putTile()
	for _, node := range nodes {
		require.NoError(t, node.stop())
	}
	survivors := nodes[:2]
	startNodes(survivors) // With their witnesses they vote at once.
	for _, node := range survivors {
		require.NoError(t, node.stop())
		require.NoError(t, os.RemoveAll(node.settings.Storage.WitnessDirectory))
	}
	for _, node := range survivors {
		node.start()
	}
	nodes[0].waitForStatus(func(status *admin.Status) bool {
		var text bytes.Buffer
		require.NoError(t, status.WriteText(&text))
		return hasCondition(status, "no_majority") && strings.Contains(text.String(), "plenum vouch") && status.Nodes[1].State == admin.StateRecovering
	})
	require.ErrorContains(t, checkTile(nodes[0].newRootClient()), "ServiceUnavailable")
	require.NoError(t, nodes[0].admin.Vouch(t.Context()))
	waitUntilVoting(survivors)
	require.NoError(t, checkTile(nodes[1].newRootClient()))
}

func TestRecoverTakesNewIncarnation(t *testing.T) {
	nodes := newCluster(t, 3)
	startNodes(nodes)
	before := nodes[0].waitForStatus(func(*admin.Status) bool { return true }).Nodes[0].Incarnation
	require.NoError(t, nodes[0].admin.ForceRecovery(t.Context()))
	nodes[0].waitForStatus(func(status *admin.Status) bool {
		return status.VotingCount == 3 && status.Nodes[0].Incarnation > before
	})
}

func TestStartFailsWithCause(t *testing.T) {
	nodes := newCluster(t, 1)
	startNodes(nodes)
	logger := slog.New(slog.DiscardHandler)
	settings := *nodes[0].settings
	require.ErrorContains(t, Run(t.Context(), &settings, logger), "lock")
	require.FileExists(t, filepath.Join(settings.Storage.DataDirectory, "..", "pid"))

	settings.Storage.DataDirectory = filepath.Join(t.TempDir(), "data")
	require.ErrorContains(t, Run(t.Context(), &settings, logger), "s3.listen: listen tcp "+settings.S3.Listen)

	settings.Storage.WitnessDirectory = t.TempDir()
	require.NoError(t, os.Chmod(settings.Storage.WitnessDirectory, 0o777))
	require.ErrorContains(t, Run(t.Context(), &settings, logger), "storage.witness_directory")
}

// startWithUncachedTile returns one of three nodes, on which every lookup reads an index file.
func startWithUncachedTile(t *testing.T) *testNode {
	nodes := newCluster(t, 3)
	startNodes(nodes)
	node := nodes[0]
	node.putTile()
	require.NoError(t, node.stop())
	node.settings.Storage.IndexCacheSize.Bytes = 1
	node.start()
	waitUntilVoting(nodes)
	return node
}

func corruptIndex(t *testing.T, node *testNode) {
	paths, err := filepath.Glob(filepath.Join(node.settings.Storage.DataDirectory, "index", "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte{0xAA}, len(content)), 0o600))
	}
	_ = checkTile(node.newRootClient()) // It finds the corruption, and may meet the closed port.
}

func TestNodeServesThroughPeersIfItsStoreCannotBeReopened(t *testing.T) {
	node := startWithUncachedTile(t)
	require.NoError(t, os.Remove(filepath.Join(node.settings.Storage.DataDirectory, "IDENTITY")))
	corruptIndex(t, node)
	node.waitForStatus(func(status *admin.Status) bool {
		return strings.Contains(node.readLog(), "cannot reopen the store") && hasCondition(status, "disk_failed") && status.VotingCount == 2
	})
	require.NoError(t, checkTile(node.newRootClient()))
	require.NoError(t, putTile(node.newRootClient()))
}

func TestCorruptIndexHealsWithoutRestart(t *testing.T) {
	node := startWithUncachedTile(t)
	corruptIndex(t, node)
	node.waitForStatus(func(status *admin.Status) bool {
		return strings.Contains(node.readLog(), "reopening the store") && status.VotingCount == 3 && status.Nodes[0].ObjectCount == 1
	})
	require.NoError(t, checkTile(node.newRootClient()))
}

func TestNodeWithFailedDiskServesThroughPeers(t *testing.T) {
	nodes := newCluster(t, 3)
	startNodes(nodes)
	node := nodes[0]
	node.putTile()
	// Without this directory the next large write fails with an I/O error.
	require.NoError(t, os.RemoveAll(filepath.Join(node.settings.Storage.DataDirectory, "blobs")))
	_, err := node.newRootClient().PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("tiles"), Key: new("scan"), Body: bytes.NewReader(make([]byte, 16<<20))})
	require.NoError(t, err)

	for _, observer := range nodes[:2] {
		observer.waitForStatus(func(status *admin.Status) bool { return hasCondition(status, "disk_failed") && status.VotingCount == 2 })
	}
	require.NoError(t, putTile(node.newRootClient()))
	require.NoError(t, checkTile(node.newRootClient()))
	for path, expected := range map[string]int{"/-/ready": http.StatusOK, "/-/voting": http.StatusServiceUnavailable} {
		code, _ := fetchURL(http.MethodGet, "http://"+node.settings.S3.Listen+path)
		require.Equal(t, expected, code, path)
	}
}
