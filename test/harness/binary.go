// Package harness runs clusters of real plenum processes for tests. A test
// package that uses it calls Main from its TestMain.
package harness

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/prerequisite"
)

// waitTimeout is generous because tests must pass on a loaded machine.
const waitTimeout = 3 * time.Minute

// Binary is the path of the plenum binary under test. It honors PLENUM_CLOCK_OFFSET
// if it was built with the tag testhooks.
var Binary = os.Getenv("PLENUM_TEST_BINARY")

// Main builds the binary unless PLENUM_TEST_BINARY names one, runs the tests and exits.
func Main(m *testing.M) {
	if Binary != "" {
		os.Exit(m.Run())
	}
	directory, err := os.MkdirTemp("", "plenum-binary-")
	if err != nil {
		panic(err)
	}
	Binary = filepath.Join(directory, "plenum")
	exitCode := 1
	if output, err := exec.Command("go", "build", "-tags", "testhooks", "-o", Binary, "plenum/cmd/plenum").CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build plenum: %v\n%s", err, output)
	} else {
		exitCode = m.Run()
	}
	_ = os.RemoveAll(directory)
	os.Exit(exitCode)
}

// BuildRelease returns the path of a static binary without test hooks, as it is shipped, or PLENUM_TEST_BINARY.
func BuildRelease(t testing.TB) string {
	if os.Getenv("PLENUM_TEST_BINARY") != "" {
		return Binary
	}
	path := filepath.Join(t.TempDir(), "plenum")
	command := exec.Command("go", "build", "-o", path, "plenum/cmd/plenum")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// NewCommand returns a plenum command that is killed if the test process dies.
func NewCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(Binary, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true")
	return command
}

// RequireTool returns the path of an external program. If that is missing it
// skips the test, or fails it if PLENUM_REQUIRE_TOOLS is set.
func RequireTool(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		ReportMissingTool(t, "%v", err)
	}
	return path
}

// ReportMissingTool skips the test, or fails it if PLENUM_REQUIRE_TOOLS is set.
func ReportMissingTool(t testing.TB, format string, arguments ...any) {
	t.Helper()
	prerequisite.ReportMissing(t, format, arguments...)
}

// ReservePorts returns a base port such that base+I, base+100+I and base+200+I
// are free for I below 19. Other tests, also in other processes, get others.
func ReservePorts(t testing.TB) int {
	t.Helper()
	const firstPort, blockCount, slotsPerBlock, slotSize = 25000, 24, 5, 20
	for _, slot := range rand.Perm(blockCount * slotsPerBlock) {
		base := firstPort + slot/slotsPerBlock*300 + slot%slotsPerBlock*slotSize
		lock, err := listenOnPort(base + slotSize - 1)
		if err != nil {
			continue
		}
		if arePortsFree(slotSize-1, base, base+100, base+200) {
			t.Cleanup(func() { _ = lock.Close() })
			return base
		}
		_ = lock.Close()
	}
	t.Fatalf("all port ranges from %d are in use", firstPort)
	return 0
}

func listenOnPort(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
}

// arePortsFree reports whether no program listens on the count ports from each of firstPorts.
func arePortsFree(count int, firstPorts ...int) bool {
	// A child that another test forks would hold the listener until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for _, first := range firstPorts {
		for port := first; port < first+count; port++ {
			listener, err := listenOnPort(port)
			if err != nil {
				return false
			}
			_ = listener.Close()
		}
	}
	return true
}

// WaitUntil polls condition and fails the test if it stays false.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout after %v waiting until %s", waitTimeout, description)
	}
}
