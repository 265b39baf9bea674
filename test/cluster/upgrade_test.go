package cluster_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/replica"
	"plenum/test/harness"
)

// buildNextRelease returns a binary that also supports the next protocol version. In that version the header of every
// reply gains a field, which the receiver requires.
func buildNextRelease(t *testing.T) string {
	directory, nextVersion := t.TempDir(), replica.ProtocolVersion+1
	const codeHeader = "func (h *Header) Code(c *wire.Codec) {"
	edits := map[string]string{
		fmt.Sprintf("\tProtocolVersion    = %d", replica.ProtocolVersion): fmt.Sprintf("ProtocolVersion = %d", nextVersion),
		codeHeader: codeHeader + fmt.Sprintf(`
			if c.GetVersion() >= %d {
				added := "added field"
				c.String(&added)
				if added != "added field" {
					c.Fail("added field is %%q", added)
				}
			}`, nextVersion),
	}
	sourceDirectory, err := filepath.Abs("../../internal/replica")
	require.NoError(t, err)
	entries, err := os.ReadDir(sourceDirectory)
	require.NoError(t, err)
	replacements := map[string]string{}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), ".go") {
			continue
		}
		path := filepath.Join(sourceDirectory, entry.Name())
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		text := string(source)
		for old, replacement := range edits {
			if strings.Contains(text, old) {
				text = strings.Replace(text, old, replacement, 1)
				delete(edits, old)
			}
		}
		replacements[path] = filepath.Join(directory, entry.Name())
		require.NoError(t, os.WriteFile(replacements[path], []byte(text), 0o600))
	}
	require.Empty(t, edits, "package replica lacks the text to replace")
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "plenum")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", binary, "plenum/cmd/plenum").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

func TestClusterServesDuringRollingUpgradeAndRollback(t *testing.T) {
	t.Parallel()
	nextBinary := buildNextRelease(t)
	cluster := harness.NewCluster(t, harness.Options{Size: 3})
	require.NoError(t, cluster.Nodes[0].OpenBucket("tiles").Create(t.Context()))
	var writtenCount uint64
	for _, binary := range []string{nextBinary, harness.Binary} {
		for _, restarted := range cluster.Nodes {
			restarted.Kill()
			command := restarted.NewCommand("serve")
			command.Path = binary
			restarted.StartCommand(command)
			cluster.WaitUntilVoting()
			for _, node := range cluster.Nodes {
				key := fmt.Sprint("tile-", writtenCount)
				writtenCount++
				require.NoError(t, node.OpenBucket("tiles").Put(t.Context(), key, []byte(key)))
				require.Equal(t, key, string(restarted.OpenBucket("tiles").Get(t.Context(), key).Body))
			}
			// Each node decodes the status reply of each other one.
			harness.WaitUntil(t, "every node sees all objects on all nodes", func() bool {
				return !slices.ContainsFunc(cluster.Nodes, func(node *harness.Node) bool {
					return slices.ContainsFunc(node.GetStatus(), func(status admin.NodeStatus) bool {
						return status.State != admin.StateVoting || status.ObjectCount != writtenCount
					})
				})
			})
		}
	}
	for _, version := range []int{replica.ProtocolVersion, replica.ProtocolVersion + 1} {
		require.Contains(t, cluster.Nodes[0].ReadLog(), fmt.Sprintf(`"protocol_version":%d`, version))
	}
}
