package knownbugs_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
	"plenum/test/xfail"
)

// newProxyCommand returns HAProxy with arguments, and with the current account and address in its environment.
func newProxyCommand(t *testing.T, address string, arguments ...string) *exec.Cmd {
	account, err := user.Current()
	require.NoError(t, err)
	group, err := user.LookupGroupId(account.Gid)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), harness.RequireTool(t, "haproxy"), append([]string{"-db"}, arguments...)...)
	command.Env = append(command.Environ(), "PLENUM_BIND="+address, "PLENUM_USER="+account.Username, "PLENUM_GROUP="+group.Name)
	t.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	return command
}

// getProxyStatus returns the status of /-/ready, or 0 after an error.
func getProxyStatus(address string) int {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + address + "/-/ready")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestProxyReloadAppliesEditedAddresses(t *testing.T) {
	t.Parallel()
	port, path := harness.ReservePorts(t), filepath.Join(t.TempDir(), "haproxy.cfg")
	address, unusedAddress := fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	node := harness.NewCluster(t, harness.Options{Size: 1}).Nodes[0]
	shipped, err := os.ReadFile("../../deploy/haproxy.cfg")
	require.NoError(t, err)
	writeAddresses := func(nodeAddress string) {
		text := string(shipped)
		for index := range 7 {
			text = strings.Replace(text, fmt.Sprintf("10.0.0.1%d:9000", index), nodeAddress, 1)
		}
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	}
	writeAddresses(unusedAddress)
	master := newProxyCommand(t, address, "-W", "-f", path)
	require.NoError(t, master.Start())
	harness.WaitUntil(t, "the proxy serves", func() bool { return getProxyStatus(address) == http.StatusServiceUnavailable })
	writeAddresses(node.Config.S3.Listen)
	// The master ignores the signal while it starts.
	harness.WaitUntil(t, "the proxy uses the new addresses, and still PLENUM_BIND", func() bool {
		require.NoError(t, master.Process.Signal(syscall.SIGUSR2))
		time.Sleep(time.Second)
		return getProxyStatus(address) == http.StatusOK
	})
}

// The result depends on the version of HAProxy.
func TestProxyWithoutAMasterProcessSurvivesAReload(t *testing.T) {
	t.Parallel()
	address := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	node := harness.NewCluster(t, harness.Options{Size: 1}).Nodes[0]
	startProxy := func(arguments ...string) *exec.Cmd {
		command := newProxyCommand(t, address, append([]string{"-f", "../../deploy/haproxy.cfg"}, arguments...)...)
		for index := range 7 {
			command.Env = append(command.Env, fmt.Sprintf("PLENUM_NODE_%d=%s", index, node.Config.S3.Listen))
		}
		require.NoError(t, command.Start())
		return command
	}
	previous := startProxy()
	harness.WaitUntil(t, "the proxy serves", func() bool { return getProxyStatus(address) == http.StatusOK })
	startProxy("-sf", fmt.Sprint(previous.Process.Pid))
	defer time.AfterFunc(time.Minute, func() { _ = previous.Process.Kill() }).Stop()
	err := previous.Wait()
	xfail.AllowFailure(t, func(t require.TestingT) { require.NoError(t, err, "exit of the previous process") })
}
