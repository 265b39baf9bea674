package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/bench/report"
)

// TestMain keeps the developer's own endpoints and credentials out of every test.
func TestMain(m *testing.M) {
	for _, name := range []string{"PLENUM_ENDPOINTS", "AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION", "AWS_CA_BUNDLE"} {
		_ = os.Unsetenv(name)
	}
	os.Exit(m.Run())
}

func executeCommand(format string, arguments ...any) (string, error) {
	var output bytes.Buffer
	command := NewCommand()
	command.SetArgs(strings.Fields(fmt.Sprintf(format, arguments...)))
	command.SetOut(&output)
	command.SetErr(io.Discard)
	err := command.Execute()
	return output.String(), err
}

func getRunFlags(urls ...string) string {
	return fmt.Sprintf("--endpoints %s --access-key %s --secret-key %s --keys 50 --connections 4 --warmup 0 --duration 300ms --multipart-size 30KB --part-size 20KB",
		strings.Join(urls, ","), testAccessKey, testSecretKey)
}

func parseReport(t *testing.T, output string) *report.Report {
	var figures report.Report
	require.NoError(t, json.Unmarshal([]byte(output), &figures))
	return &figures
}

func TestConcurrentMixOverHTTPSVerifiesAlsoOnARerun(t *testing.T) {
	server := httptest.NewTLSServer(newTestServer())
	defer server.Close()
	caFile := writeCertificate(t, server)
	_, err := executeCommand("%s", getRunFlags(server.URL))
	require.ErrorContains(t, err, "certificate")
	for _, flag := range []string{"--signed-payload", "--skip-prefill"} {
		output, err := executeCommand("%s --ca-file %s --sizes 1-300KB --mix %s --duration 1s --json %s",
			getRunFlags(server.URL), caFile, strings.Join(getOperationNames(), ","), flag)
		require.NoError(t, err, output)
		require.Empty(t, parseReport(t, output).GetTotal().Errors)
	}
}

func TestWrongAnswerFailsTheCommand(t *testing.T) {
	server := newTestServer()
	server.plantBug("flipped byte")
	url := startServer(t, server)
	output, err := executeCommand("%s --mix get --per-endpoint --series", getRunFlags(url))
	require.ErrorContains(t, err, "wrong answers")
	require.Contains(t, output, "body differs from generation 0")
	output, err = executeCommand("suite %s --cases get-4k,head-4k", getRunFlags(url))
	require.ErrorContains(t, err, "case get-4k")
	require.NotContains(t, err.Error(), "head-4k")
	require.Contains(t, output, "| head-4k | head |")
}

func TestGeneratorsShareADataSetAndTheirResultsMerge(t *testing.T) {
	server := newTestServer()
	flags := getRunFlags(startServer(t, server)) + " --generator-count 2"
	for index := range 2 {
		_, err := executeCommand("%s --generator-index %d --prefill-only", flags, index)
		require.NoError(t, err)
		require.Len(t, server.getObjects(), 25*(index+1))
	}
	var paths []string
	var expectedCount int64
	for index := range 2 {
		paths = append(paths, filepath.Join(t.TempDir(), "result.json"))
		before := server.getObjects()
		output, err := executeCommand("%s --generator-index %d --skip-prefill --mix get,overwrite --json --output %s", flags, index, paths[index])
		require.NoError(t, err)
		expectedCount += parseReport(t, output).GetTotal().Count
		for key, stored := range server.getObjects() {
			if previous, existed := before[key]; existed && stored.generation != previous.generation {
				require.Equal(t, index, int(key[len(key)-1]-'0')%2, "generator %d overwrote %s", index, key)
			}
		}
	}
	output, err := executeCommand("merge --json %s %s", paths[0], paths[1])
	require.NoError(t, err)
	require.Equal(t, expectedCount, parseReport(t, output).GetTotal().Count)
	output, err = executeCommand("plot %s %s", paths[0], paths[1])
	require.NoError(t, err)
	require.Contains(t, output, "total p99")
}

func TestSuiteRunsEveryCase(t *testing.T) {
	server := newTestServer()
	process := exec.Command("sleep", "600")
	require.NoError(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	firstURL, path := startServer(t, server), filepath.Join(t.TempDir(), "suite.json")
	output, err := executeCommand("suite %s --duration 200ms --scale 0.005 --set-public-policy --pause-pid %d --pause-duration 10ms --pause-rate 50 --output %s",
		getRunFlags(firstURL, startServer(t, server)), process.Process.Pid, path)
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	var document struct{ Cases []caseResult }
	require.NoError(t, json.Unmarshal(data, &document))
	require.Len(t, document.Cases, len(suiteCases))
	for _, result := range document.Cases {
		require.Empty(t, result.Report.GetTotal().Errors, result.Name)
		require.Contains(t, output, "| "+result.Name+" |")
	}
	require.Equal(t, []string{firstURL}, document.Cases[len(suiteCases)-1].Report.ExcludedEndpoints)
	server.mutex.Lock()
	defer server.mutex.Unlock()
	require.Positive(t, server.anonymousCount)
}

func TestInvalidFlagsAreRefusedBeforeAnyRequest(t *testing.T) {
	server := newTestServer()
	url := startServer(t, server)
	for flags, message := range map[string]string{
		"--mix get=0":                    "weight",
		"--burst 0":                      "--burst",
		"--burst 9-3":                    "--burst",
		"--burst 1-1001":                 "--burst",
		"--link-rate fast":               "--link-rate",
		"--round-trip -1s":               "--round-trip",
		"--mix fetch":                    "unknown operation",
		"--sizes 2KiB-1KiB":              "minimum exceeds maximum",
		"--prefix a?b/":                  "prefix",
		"--bucket A/B":                   "--bucket",
		"--keys 0":                       "--keys",
		"--rate NaN":                     "--rate",
		"--duration 0":                   "--duration",
		"--scale 2":                      "needs --lab",
		"--lab --scale 0":                "--scale",
		"--generator-count 2":            "two steps",
		"--generator-index 1":            "--generator-index",
		"--exclude 1":                    `endpoint "1"`,
		"--from 5":                       "non-empty interval",
		"--part-size 1":                  "more than 10000 parts",
		"--server-pids 0":                "positive",
		"--secret-key=":                  "no credentials",
		"--endpoints " + url:             "listed twice",
		"--endpoints " + url + "/bucket": "expected http://HOST",
	} {
		_, err := executeCommand("%s %s", getRunFlags(url), flags)
		require.ErrorContains(t, err, message, flags)
	}
	_, err := executeCommand("")
	require.ErrorContains(t, err, "no endpoint")
	_, err = executeCommand("suite %s --cases get-4k,pause", getRunFlags(url))
	require.ErrorContains(t, err, "--pause-pid")
	require.Empty(t, server.remoteAddresses)
	_, err = executeCommand("%s --skip-prefill --start-at %d", getRunFlags(url), time.Now().Unix()-1)
	require.ErrorContains(t, err, "passed before")
}

func TestWrongETagOfALargeBodyFailsTheCommandAfterTheMeasurement(t *testing.T) {
	server := newTestServer()
	flags := getRunFlags(startServer(t, server)) + " --sizes 100KB --json"
	_, err := executeCommand("%s --prefill-only", flags)
	require.NoError(t, err)
	server.plantBug("wrong ETag")
	output, err := executeCommand("%s --mix put", flags)
	require.EqualError(t, err, fmt.Sprintf("%d wrong answers", parseReport(t, output).GetTotal().Count))
	output, err = executeCommand("%s --mix get --skip-prefill", flags)
	require.ErrorContains(t, err, "wrong answers")
	require.Contains(t, output, "GET /plenum-bench/tiles-100KB/")
}
