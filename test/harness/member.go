package harness

import (
	"fmt"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"plenum/internal/config"
)

// AddNode runs plenum member add on operator, and appends the new node to Nodes without starting it.
func (c *Cluster) AddNode(operator *Node) *Node {
	c.t.Helper()
	name, directory := fmt.Sprint("node-", len(c.Nodes)), filepath.Dir(operator.Directory)
	output, err := operator.NewCommand("member", "add", fmt.Sprintf("%s=127.0.0.1:%d", name, ReservePorts(c.t)), "--dir", directory).CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	node := &Node{Index: len(c.Nodes), Directory: filepath.Join(directory, name), cluster: c}
	node.Config, err = config.Load(node.GetConfigPath())
	require.NoError(c.t, err)
	node.Config.Storage.WitnessDirectory = filepath.Join(node.Directory, "witness")
	require.NoError(c.t, node.Config.Write(node.GetConfigPath()))
	c.Nodes = append(c.Nodes, node)
	return node
}
