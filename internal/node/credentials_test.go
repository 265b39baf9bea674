package node

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/config"
)

// requireCredentialStatus checks the responses to the node's own root key, in available mode, and admin token.
func (n *testNode) requireCredentialStatus(expectedS3, expectedAdmin int) {
	n.t.Helper()
	actual, input := http.StatusOK, &s3.HeadObjectInput{Bucket: new("tiles"), Key: new("tile")}
	_, err := n.newRootClient().HeadObject(n.t.Context(), input,
		s3.WithAPIOptions(smithyhttp.SetHeaderValue("x-plenum-consistency", "available")))
	if err != nil {
		var failure *awshttp.ResponseError
		require.ErrorAs(n.t, err, &failure)
		actual = failure.HTTPStatusCode()
	}
	require.Equal(n.t, expectedS3, actual, "root key on %s: %v", n.settings.Name, err)
	url := "http://admin:" + n.settings.Cluster.AdminToken + "@" + n.settings.Admin.Listen + "/debug/pprof/"
	actual, body := fetchURL(http.MethodGet, url)
	require.Equal(n.t, expectedAdmin, actual, "admin token on %s: %s", n.settings.Name, body)
}

func (n *testNode) restartWithCredentials(nodes []*testNode, cluster config.Cluster) {
	require.NoError(n.t, n.stop())
	n.settings.Cluster = cluster
	n.start()
	waitUntilVoting(nodes)
}

func TestRotationRollsAndRetiredCredentialsStayRefused(t *testing.T) {
	nodes := newCluster(t, 3)
	startNodes(nodes)
	nodes[0].putTile()
	retired, current := nodes[0].settings.Cluster, nodes[0].settings.Cluster
	current.RootSecretAccessKey, current.AdminToken = "the new root secret", "the-new-admin-token"

	nodes[0].restartWithCredentials(nodes, current)
	// The new values could be old ones that no member remembers, so they need a majority.
	nodes[0].requireCredentialStatus(http.StatusForbidden, http.StatusUnauthorized)
	for _, node := range nodes[1:] {
		node.requireCredentialStatus(http.StatusOK, http.StatusOK)
	}
	nodes[1].restartWithCredentials(nodes, current)
	nodes[1].requireCredentialStatus(http.StatusOK, http.StatusOK)
	nodes[2].requireCredentialStatus(http.StatusForbidden, http.StatusUnauthorized)
	nodes[2].restartWithCredentials(nodes, current)
	for _, node := range nodes {
		node.requireCredentialStatus(http.StatusOK, http.StatusOK)
	}

	// A host is replaced from the saved configuration, which is corrected and then restored once more.
	replaced := nodes[2]
	require.NoError(t, replaced.stop())
	require.NoError(t, os.RemoveAll(replaced.settings.Storage.DataDirectory))
	for range 2 {
		replaced.restartWithCredentials(nodes, retired)
		replaced.requireCredentialStatus(http.StatusForbidden, http.StatusUnauthorized)
		nodes[0].requireCredentialStatus(http.StatusOK, http.StatusOK)
		replaced.restartWithCredentials(nodes, current)
		replaced.requireCredentialStatus(http.StatusOK, http.StatusOK)
	}
	log := nodes[0].readLog()
	require.Contains(t, log, `"member":"n2","keys":["cluster.admin_token","cluster.root_secret_access_key"]`)
	for _, secret := range []string{retired.AdminToken, retired.RootSecretAccessKey, current.AdminToken} {
		require.NotContains(t, log, secret)
	}
}

func TestCutOffNodeAcceptsCredentialsOnlyIfPeersConfirmedThem(t *testing.T) {
	nodes := newCluster(t, 3)
	startNodes(nodes)
	node := nodes[0]
	node.putTile()
	for _, other := range nodes[1:] {
		require.NoError(t, other.stop())
	}
	node.waitForStatus(func(status *admin.Status) bool { return !status.Ready && status.Nodes[0].ObjectCount == 1 })
	node.requireCredentialStatus(http.StatusOK, http.StatusOK)

	require.NoError(t, node.stop())
	node.start()
	node.waitForStatus(func(*admin.Status) bool { return true })
	node.requireCredentialStatus(http.StatusServiceUnavailable, http.StatusServiceUnavailable)
	nodes[1].start()
	waitUntilVoting(nodes[:2])
	node.requireCredentialStatus(http.StatusOK, http.StatusOK)
}

func TestRotationWithSecondaryCredentialsFailsNoRequest(t *testing.T) {
	nodes := newCluster(t, 3)
	startNodes(nodes)
	nodes[0].putTile()
	old, current := nodes[0].settings.Cluster, nodes[0].settings.Cluster
	current.PeerSecret, current.AdminToken = "the new peer secret", "the-new-admin-token"
	current.RootAccessKeyID, current.RootSecretAccessKey = "NEWROOT", "the new root secret"
	combine := func(primary, secondary config.Cluster) config.Cluster {
		primary.SecondaryPeerSecret, primary.SecondaryAdminToken = secondary.PeerSecret, secondary.AdminToken
		primary.SecondaryRootAccessKeyID, primary.SecondaryRootSecretAccessKey = secondary.RootAccessKeyID, secondary.RootSecretAccessKey
		return primary
	}
	useCredentials := func(node *testNode, used config.Cluster) (s3Err, adminErr error) {
		client := node.newClient(used.RootAccessKeyID, used.RootSecretAccessKey)
		_, adminErr = admin.NewClient(node.settings.Admin.Listen, used.AdminToken).ListAccessKeys(t.Context())
		return errors.Join(putTile(client), checkTile(client)), adminErr
	}
	for _, step := range []struct {
		configured config.Cluster
		used       []config.Cluster
	}{
		{combine(old, current), []config.Cluster{old}},
		{combine(current, old), []config.Cluster{old, current}},
		{current, []config.Cluster{current}},
	} {
		requireService := func(running []*testNode) {
			for _, node := range running {
				for _, used := range step.used {
					require.NoError(t, errors.Join(useCredentials(node, used)), node.settings.Name)
				}
			}
		}
		for index, restarted := range nodes {
			require.NoError(t, restarted.stop())
			requireService(slices.Concat(nodes[:index], nodes[index+1:]))
			restarted.settings.Cluster = step.configured
			restarted.start()
			waitUntilVoting(nodes)
			requireService(nodes)
		}
	}
	require.Empty(t, nodes[0].waitForStatus(func(*admin.Status) bool { return true }).Nodes[2].ConfigurationDifferences)

	// A file from the middle of the rotation does not bring the old credentials back.
	nodes[2].restartWithCredentials(nodes, combine(current, old))
	for _, node := range nodes {
		s3Err, adminErr := useCredentials(node, old)
		require.ErrorContains(t, s3Err, "InvalidAccessKeyId")
		require.ErrorContains(t, adminErr, "HTTP 401")
	}
	require.NoError(t, nodes[2].stop())
	nodes[2].settings.Cluster = combine(old, current)
	nodes[2].start()
	nodes[0].waitForStatus(func(status *admin.Status) bool {
		return strings.Contains(status.Nodes[2].Reason, "different cluster secrets")
	})
}
