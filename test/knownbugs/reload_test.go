package knownbugs_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"os/user"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
	"plenum/test/xfail"
)

// The result depends on the version of HAProxy.
func TestProxyWithoutAMasterProcessSurvivesAReload(t *testing.T) {
	t.Parallel()
	program, address := harness.RequireTool(t, "haproxy"), fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	node := harness.NewCluster(t, harness.Options{Size: 1}).Nodes[0]
	account, err := user.Current()
	require.NoError(t, err)
	group, err := user.LookupGroupId(account.Gid)
	require.NoError(t, err)
	startProxy := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), program, append([]string{"-db", "-f", "../../deploy/haproxy.cfg"}, arguments...)...)
		command.Env = append(command.Environ(), "PLENUM_BIND="+address, "PLENUM_USER="+account.Username, "PLENUM_GROUP="+group.Name)
		for index := range 7 {
			command.Env = append(command.Env, fmt.Sprintf("PLENUM_NODE_%d=%s", index, node.Config.S3.Listen))
		}
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
		return command
	}
	previous := startProxy()
	harness.WaitUntil(t, "the proxy serves", func() bool {
		client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
		response, err := client.Get("http://" + address + "/-/ready")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	startProxy("-sf", fmt.Sprint(previous.Process.Pid))
	defer time.AfterFunc(time.Minute, func() { _ = previous.Process.Kill() }).Stop()
	err = previous.Wait()
	xfail.AllowFailure(t, func(t require.TestingT) { require.NoError(t, err, "exit of the previous process") })
}
