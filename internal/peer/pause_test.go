package peer

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serverAddressVariable makes the test binary act as the paused client.
const serverAddressVariable = "PLENUM_TEST_PEER_ADDRESS"

func TestOwnPauseIsNotPeerFailure(t *testing.T) {
	t.Parallel()
	if address := os.Getenv(serverAddressVariable); address != "" {
		client := startNode(t, newOptions(0, address))
		client.waitUntilConnected(t, true)
		fmt.Print("!")
		_, _ = io.Copy(io.Discard, os.Stdin)
		require.Empty(t, client.GetStats()[1].LastError)
		return
	}
	_, address := startServer(t, newOptions(1, ""), &stubReplica{})
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), serverAddressVariable+"="+address)
	input, err := child.StdinPipe()
	require.NoError(t, err)
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)

	require.NoError(t, child.Process.Signal(syscall.SIGSTOP))
	time.Sleep(detectionTime)
	require.NoError(t, child.Process.Signal(syscall.SIGCONT))
	time.Sleep(detectionTime)
	require.NoError(t, input.Close())
	text, err := io.ReadAll(output)
	require.NoError(t, err)
	require.NoError(t, child.Wait(), "%s", text)
}
