// Package knownbugs_test reproduces the known issues of README.md on real processes. Each test is expected to fail.
package knownbugs_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
	"plenum/test/xfail"
)

func TestMain(m *testing.M) { harness.Main(m) }

// scriptTimeout is generous because tests must pass on a loaded machine.
const scriptTimeout = 10 * time.Minute

// script is testdata/NAME.py. It exits with 1 and prints "BUG: " if its bug occurs, with 0 if
// not, and with 2 if its set-up fails.
type script struct {
	name      string
	arguments []string
	// tools are the programs that it needs besides those that all scripts need.
	tools []string
	// dependsOnTiming means that a run can miss the bug.
	dependsOnTiming bool
}

var scripts = []script{
	{name: "one-reboot-beside-dead-nodes"},
}

func TestScripts(t *testing.T) {
	for _, tool := range []string{"unshare", "ip", "python3", "openssl"} {
		harness.RequireTool(t, tool)
	}
	if output, err := exec.Command("unshare", "--net", "true").CombinedOutput(); err != nil {
		harness.ReportMissingTool(t, "cannot create a network namespace: %v: %s", err, output)
	}
	binary := harness.BuildRelease(t)
	for _, s := range scripts {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			for _, tool := range s.tools {
				harness.RequireTool(t, tool)
			}
			exitCode, output := runScript(t, s, binary)
			// Python also exits with 1 after an uncaught exception.
			_, verdict, hasBug := strings.Cut(output, "BUG: ")
			require.True(t, exitCode == 0 || exitCode == 1 && hasBug, "set-up failed with exit code %d:\n%s", exitCode, output)
			markFailure := xfail.ExpectFailure
			if s.dependsOnTiming {
				markFailure = xfail.AllowFailure
			}
			markFailure(t, func(t require.TestingT) { require.Zero(t, exitCode, verdict) })
		})
	}
}

// runScript runs s in its own network namespace, where all ports are free.
func runScript(t *testing.T, s script, binary string) (exitCode int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "unshare", slices.Concat([]string{
		"--net", "sh", "-c", `ip link set lo up && exec python3 -B "$@"`, "sh", filepath.Join("testdata", s.name+".py"),
	}, s.arguments)...)
	command.Env = append(command.Environ(), "PLENUM_BINARY="+binary, "PLENUM_BASE_PORT=21000",
		"PLENUM_HAPROXY_CONFIG=../../deploy/haproxy.cfg", "AWS_EC2_METADATA_DISABLED=true")
	// After SIGINT a script still kills its nodes and unmounts its disks.
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGINT) }, time.Minute
	text, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "%v", err)
	return command.ProcessState.ExitCode(), string(text)
}

func TestREADMEAndTableNameEachScript(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	var expectedPaths []string
	for _, s := range scripts {
		require.True(t, strings.Contains(string(readme), "`"+s.name+"`"), "README.md does not name %s", s.name)
		expectedPaths = append(expectedPaths, filepath.Join("testdata", s.name+".py"))
	}
	paths, err := filepath.Glob("testdata/*-*.py")
	require.NoError(t, err)
	require.ElementsMatch(t, expectedPaths, paths)
}
