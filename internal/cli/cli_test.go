package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/config"
	"plenum/internal/node"
)

const (
	waitTimeout, pollInterval = time.Minute, 10 * time.Millisecond
	// commandVariable makes the test binary act as plenum, which dev runs as its children.
	commandVariable = "PLENUM_TEST_RUN_COMMAND"
)

func TestMain(m *testing.M) {
	if os.Getenv(commandVariable) == "" {
		os.Exit(m.Run())
	}
	if err := NewCommand().Execute(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(arguments ...string) (string, error) {
	var output strings.Builder
	command := NewCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(&output)
	err := command.Execute()
	return output.String(), err
}

// devCluster is a directory for plenum dev, and the process that runs on it.
type devCluster struct {
	t                     *testing.T
	directory, outputPath string
	process               *exec.Cmd
}

func createDevCluster(t *testing.T, nodeCount int) *devCluster {
	// A block of 300 ports fits three clusters, since a gateway listens on base port + 90 and the peers from + 100.
	const nodeLimit, firstPort, blockCount, blockSize, clustersPerBlock = 4, 20000, 11, 300, 3
	require.LessOrEqual(t, nodeCount, nodeLimit)
	cluster := &devCluster{t: t, directory: filepath.Join(t.TempDir(), "my cluster"), outputPath: filepath.Join(t.TempDir(), "output")}
	options := devOptions{directory: cluster.directory, nodeCount: nodeCount}
	require.Eventually(t, func() bool {
		options.basePort = firstPort + blockSize*rand.N(blockCount) + nodeLimit*rand.N(clustersPerBlock)
		// Tests in other processes may select the same ports while these nodes are not running.
		reservation, err := net.Listen("unix", "@plenum-cli-test-"+strconv.Itoa(options.basePort))
		if err != nil {
			return false
		}
		t.Cleanup(func() { _ = reservation.Close() })
		return options.createCluster() == nil
	}, waitTimeout, pollInterval)
	for index := range nodeCount {
		settings := cluster.loadConfig(index)
		settings.S3.DrainDelay.Duration, settings.Storage.WitnessDirectory = 0, t.TempDir()
		require.NoError(t, os.Chmod(settings.Storage.WitnessDirectory, 0o700))
		require.NoError(t, settings.Write(cluster.getConfigPath(index)))
	}
	return cluster
}

func (c *devCluster) getConfigPath(index int) string {
	return filepath.Join(c.directory, getDevNodeName(index), config.FileName)
}

func (c *devCluster) loadConfig(index int) *config.Config {
	settings, err := config.Load(c.getConfigPath(index))
	require.NoError(c.t, err)
	return settings
}

func (c *devCluster) start() {
	c.startProcess()
	c.waitForOutput("Plenum is ready")
}

func (c *devCluster) startProcess() {
	output, err := os.Create(c.outputPath)
	require.NoError(c.t, err)
	defer output.Close()
	process := exec.Command(os.Args[0], "dev", "--dir", c.directory)
	process.Env, process.Stdout, process.Stderr = append(os.Environ(), commandVariable+"=1"), output, output
	require.NoError(c.t, process.Start())
	c.process = process
	c.t.Cleanup(func() {
		if process.Process.Signal(syscall.SIGTERM) == nil {
			require.NoError(c.t, process.Wait())
		}
	})
}

func (c *devCluster) stop() {
	require.NoError(c.t, c.process.Process.Signal(syscall.SIGINT))
	require.NoError(c.t, c.process.Wait())
}

func (c *devCluster) waitForOutput(text string) {
	c.t.Helper()
	var output []byte
	for deadline := time.Now().Add(waitTimeout); !strings.Contains(string(output), text); time.Sleep(pollInterval) {
		require.True(c.t, time.Now().Before(deadline), "expected %q in %s", text, output)
		output, _ = os.ReadFile(c.outputPath)
	}
}

func (c *devCluster) newClient() *s3.Client {
	settings := c.loadConfig(0)
	return s3.New(s3.Options{
		BaseEndpoint: new("http://" + settings.S3.Listen), Region: settings.S3.Region, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(settings.Cluster.RootAccessKeyID, settings.Cluster.RootSecretAccessKey, ""),
	})
}

func TestDevReportsDeadNodeAndReopensCluster(t *testing.T) {
	cluster := createDevCluster(t, 3)
	cluster.start()
	cluster.waitForOutput(". '" + cluster.directory + "/env'")
	output, err := runCommand("key", "create", "rig\x1b", "--write", "tiles", "--config", cluster.getConfigPath(0))
	require.NoError(t, err)
	require.Contains(t, output, "export AWS_SECRET_ACCESS_KEY=")
	_, err = runCommand("dev", "--dir", cluster.directory)
	require.ErrorContains(t, err, "is this cluster already running?")

	text, err := os.ReadFile(filepath.Join(cluster.directory, "node-2", "pid"))
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	cluster.waitForOutput("node-2 exited (signal: killed)")
	output, err = runCommand("status", "--json", "--config", cluster.getConfigPath(1))
	require.NoError(t, err)
	var status admin.Status
	require.NoError(t, json.Unmarshal([]byte(output), &status))
	require.Equal(t, admin.StateUnreachable, status.Nodes[2].State)

	cluster.stop()
	require.NoFileExists(t, filepath.Join(cluster.directory, "node-0", "pid"))
	_, err = runCommand("status", "--config", cluster.getConfigPath(1))
	require.ErrorContains(t, err, "is the node running")
	_, err = runCommand("dev", "--dir", cluster.directory, "--nodes", "5")
	require.ErrorContains(t, err, "holds a cluster of 3 nodes")

	cluster.start()
	output, err = runCommand("key", "list", "--config", cluster.getConfigPath(2))
	require.NoError(t, err)
	require.Contains(t, output, `"rig\x1b"`)
}

func TestNodesDoNotOutliveKilledDev(t *testing.T) {
	cluster := createDevCluster(t, 1)
	cluster.start()
	require.NoError(t, cluster.process.Process.Kill())
	require.Error(t, cluster.process.Wait())
	settings := cluster.loadConfig(0)
	require.Eventually(t, func() bool { return node.CheckPorts(settings) == nil }, waitTimeout, pollInterval)
}

func TestDevNamesPortConflictAndCreatesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	directory := filepath.Join(t.TempDir(), "cluster")
	_, err = runCommand("dev", "--dir", directory, "--base-port", strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	require.ErrorContains(t, err, listener.Addr().String()+": bind: address already in use; choose another --base-port")
	require.NoDirExists(t, directory)
}

func TestInitWritesOneFilePerNode(t *testing.T) {
	directory := t.TempDir()
	output, err := runCommand("init", "--dir", directory, "--node", "a=host-a", "--node", "b=host-b:7000", "c=host-c")
	require.NoError(t, err)
	settings, err := config.Load(filepath.Join(directory, "b", config.FileName))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "host-a:9100", "b": "host-b:7100", "c": "host-c:9100"}, settings.Members)
	require.NotContains(t, output, settings.Cluster.RootSecretAccessKey)
}

func TestVerifyAndExportReadStoppedNodeAndReportFlippedBit(t *testing.T) {
	cluster := createDevCluster(t, 1)
	cluster.start()
	client, configPath := cluster.newClient(), cluster.getConfigPath(0)
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("tiles")})
	require.NoError(t, err)
	getContent := func(key string) string { return strings.Repeat("["+key+"]", 1000) }
	paths := map[string]string{"a": "a", "a/b": "a%=/b", "../x": "%2E%2E/x", "rotten": "rotten"}
	for key := range paths {
		_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("tiles"), Key: &key, Body: strings.NewReader(getContent(key))})
		require.NoError(t, err)
	}
	_, err = runCommand("verify", "--config", configPath)
	require.ErrorContains(t, err, "another process")
	cluster.stop()

	output, err := runCommand("verify", "--config", configPath)
	require.NoError(t, err)
	require.Contains(t, output, "Objects:     4\n")
	dataDirectory := cluster.loadConfig(0).Storage.DataDirectory
	output, err = runCommand("export", t.TempDir(), "--data-dir", dataDirectory, "--bucket", "tiles", "--prefix", "a")
	require.NoError(t, err)
	require.Contains(t, output, "Objects exported: 2 ")

	segmentPaths, err := filepath.Glob(filepath.Join(dataDirectory, "segments", "*"))
	require.NoError(t, err)
	for _, path := range segmentPaths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte("[rotten]"), []byte("[sotten]"), 1), 0o600))
	}
	output, err = runCommand("verify", "--config", configPath)
	require.ErrorContains(t, err, "problems found: 1;")
	require.Contains(t, output, "tiles/rotten")

	outputDirectory := t.TempDir()
	output, err = runCommand("export", outputDirectory, "--config", configPath)
	require.ErrorContains(t, err, "damaged objects skipped: 1;")
	require.Contains(t, output, `Skipped "tiles/rotten"`)
	require.NoFileExists(t, filepath.Join(outputDirectory, "tiles", "rotten"))
	delete(paths, "rotten")
	for key, path := range paths {
		content, err := os.ReadFile(filepath.Join(outputDirectory, "tiles", path))
		require.NoError(t, err)
		require.Equal(t, getContent(key), string(content))
	}
}
