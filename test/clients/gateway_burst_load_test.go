package clients_test

import (
	"bytes"
	"fmt"
	"math"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// The test is not parallel, because it saturates the CPUs.
func TestBurstFailsNoReadBehindTheGatewayWithNodeTLS(t *testing.T) {
	const tilesPerScreen, connectionsPerViewer, steadyViewerCount, loadFraction = 30, 6, 300, 0.4
	d := newDeployment(t, "https")
	gateway, cluster := d.startGateway(nil), d.Nodes[0].Config.Cluster
	newBench := func(arguments string) *exec.Cmd {
		return harness.NewCommand(append([]string{
			"bench", "--endpoints", gateway.GetEndpoint(), "--ca-file", d.authority.certificatePath, "--bucket", "tiles",
			"--access-key", cluster.RootAccessKeyID, "--secret-key", cluster.RootSecretAccessKey,
			"--sizes", "16KiB-64KiB", "--keys", "1000", "--skip-etags",
		}, strings.Fields(arguments)...)...)
	}
	output, err := newBench("--prefill-only --connections 14").CombinedOutput()
	require.NoError(t, err, "%s", output)
	const readArguments = "--skip-prefill --mix get --warmup 0s "
	output, err = newBench(readArguments + "--duration 3s --connections 64").CombinedOutput()
	totalRow := regexp.MustCompile(`total +\d+ +(\S+)`).FindSubmatch(output)
	require.NotNil(t, totalRow, "%v: %s", err, output)
	readsPerSecond, err := strconv.ParseFloat(string(totalRow[1]), 64)
	require.NoError(t, err)

	viewerArguments := fmt.Sprintf("%s --burst %d", readArguments, tilesPerScreen)
	steadyViewers := newBench(fmt.Sprintf("%s --duration 20s --connections %d --rate %f", viewerArguments, steadyViewerCount, loadFraction*readsPerSecond/tilesPerScreen))
	var report bytes.Buffer
	steadyViewers.Stdout, steadyViewers.Stderr = &report, &report
	require.NoError(t, steadyViewers.Start())
	time.Sleep(4 * time.Second)
	// The burst opens as many connections as the cluster serves reads in one second, up to the gateway's limit. Above that,
	// it would close the idle connections of the steady viewers, which do not reconnect before a request as a browser does.
	maxBurstViewerCount := math.Floor(gateway.SumMetric("client_connection_limit")/connectionsPerViewer) - steadyViewerCount - 1
	output, burstErr := newBench(fmt.Sprintf("%s --duration 1s --connections %.0f", viewerArguments, min(max(1, readsPerSecond/connectionsPerViewer), maxBurstViewerCount))).CombinedOutput()
	err = steadyViewers.Wait()
	getRow := regexp.MustCompile(`(?m)^ +get +\d+ .*`).FindString(report.String())
	t.Logf("capacity %.0f GET/s; steady viewers: %s", readsPerSecond, getRow)
	require.NotEmpty(t, getRow, "%v: %s", err, &report)
	require.NotContains(t, getRow, ":", "the row counts errors by their kind")
	require.Contains(t, string(output), "total", "the burst did not finish: %v", burstErr)
}
