package admin

// checkOldProxy names the upgrade step while any node gets requests from the HAProxy configuration of earlier releases.
func (e *evaluation) checkOldProxy() {
	if countNodes(e.Nodes, func(node *NodeStatus) bool { return node.activity != nil && node.activity.IsBehindOldProxy }) > 0 {
		e.addCondition("old_proxy", SeverityWarning, nil,
			"The HAProxy configuration of an earlier release is in use. Behind it, a write that has timed out can replace a later one.",
			"Once all nodes are upgraded, start `plenum gateway`, point the clients to it, and stop HAProxy.")
	}
}
