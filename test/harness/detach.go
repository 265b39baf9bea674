package harness

import "os/exec"

// Detach returns the node's process, for which the caller must wait. The node can then start again,
// although that process may be unable to end.
func (n *Node) Detach() *exec.Cmd {
	defer func() { n.process = nil }()
	return n.process
}
