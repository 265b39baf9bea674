package interleaving

import (
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// commands is a set of the commands that an operator has run.
type commands int

const (
	noCommand commands = 0
	vouch     commands = 1 << iota
	acceptLoss
	join
	finishUpgrade
)

// followAdvice runs each command that a node asks for, waits until all vote, and returns those commands.
func (s *script) followAdvice() (executed commands) {
	s.t.Helper()
	for range 5 {
		time.Sleep(settleTime)
		next := s.runAdvisedCommand()
		executed |= next
		if next != join && next != finishUpgrade {
			break
		}
	}
	s.WaitUntilVoting()
	s.requireDataLossReport(false)
	return executed
}

// runAdvisedCommand runs one kind of command, on all nodes that need it.
func (s *script) runAdvisedCommand() (executed commands) {
	s.t.Helper()
	running := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *testcluster.Node) bool { return !node.IsRunning() })
	var advised []string
	for _, node := range running {
		report := node.GetRepairer().GetReport()
		advised = append(advised, report.NextCommand)
		if text, isJoin := strings.CutPrefix(report.NextCommand, "plenum history join "); isJoin {
			id, err := replica.ParseHistoryID(text)
			require.NoError(s.t, err)
			s.joinHistory(id, node)
			executed = join
		} else if name := node.GetView().Names[node.Member]; strings.Contains(report.NextAction, "plenum history upgrade --without "+name) {
			voter := running[slices.IndexFunc(running, (*testcluster.Node).IsVoting)]
			require.NoError(s.t, voter.GetRepairer().FinishUpgrade(s.t.Context(), []string{name}))
			return finishUpgrade
		}
	}
	switch last := running[len(running)-1].GetRepairer(); {
	case executed != noCommand:
	case slices.Contains(advised, "plenum vouch --accept-loss"):
		s.requireDataLossReport(true)
		require.ErrorContains(s.t, last.Vouch(s.t.Context()), "--accept-loss")
		require.NoError(s.t, last.AcceptLoss(s.t.Context()))
		return acceptLoss
	case slices.Contains(advised, "plenum vouch"):
		require.NoError(s.t, last.Vouch(s.t.Context()))
		return vouch
	}
	return executed
}

func asksForVouch(node *testcluster.Node) bool {
	return strings.HasPrefix(node.GetRepairer().GetReport().NextCommand, "plenum vouch")
}

func (s *script) requireDataLossReport(isExpected bool) {
	s.t.Helper()
	time.Sleep(checkpointTime)
	for _, node := range s.Nodes {
		if node.IsRunning() {
			report := node.GetRepairer().GetReport().PossibleDataLoss
			require.Equal(s.t, isExpected, report != "", "report of node %d: %q", node.Member, report)
		}
	}
}

// joinHistory stops nodes, lets them join the history id, and starts them with their repair.
func (s *script) joinHistory(id replica.HistoryID, nodes ...*testcluster.Node) {
	for _, node := range nodes {
		node.JoinHistory(id)
	}
	for _, node := range nodes {
		node.Start()
		node.StartRepair()
	}
}

// resetClusterTo returns the cluster to the disk of member, and waits until all vote.
func (s *script) resetClusterTo(member int) {
	s.t.Helper()
	id := s.Nodes[member].ResetHistory()
	s.joinHistory(id, slices.Delete(slices.Clone(s.Nodes), member, member+1)...)
	s.Nodes[member].Start()
	s.StartRepair()
	s.WaitUntilVoting()
}

// keepHistoryOf decides a conflict in favor of member: it lets the nodes that conflict with that one join its history, and then calls followAdvice.
func (s *script) keepHistoryOf(member int) commands {
	s.t.Helper()
	s.StartRepair()
	time.Sleep(settleTime)
	var others []*testcluster.Node
	for _, conflict := range s.Nodes[member].GetRepairer().GetReport().Conflicts {
		others = append(others, s.Nodes[slices.Index(s.Nodes[member].GetView().Names, conflict.Name)])
	}
	require.NotEmpty(s.t, others, "node %d reports no conflict", member)
	if id := s.Nodes[member].GetHistoryID(); id.IsZero() {
		s.resetClusterTo(member)
	} else {
		s.joinHistory(id, others...)
	}
	return join | s.followAdvice()
}

// importFromQuarantine writes the content that the quarantine of member has for key.
func (s *script) importFromQuarantine(member int, key string) {
	s.t.Helper()
	saved := s.Nodes[member].ReadQuarantine()
	index := slices.IndexFunc(saved, func(record testcluster.QuarantinedRecord) bool { return record.Name == key[1:] })
	require.GreaterOrEqual(s.t, index, 0, "the quarantine of node %d lacks %s", member, key)
	item := newItem(key, "imported")
	item.Body = saved[index].Body
	require.NoError(s.t, s.tryWriteItems(member, item))
}

// checkHandshake runs the side of member in a handshake with peer, ahead of their first call.
func (s *script) checkHandshake(member, peer int) {
	s.t.Helper()
	node := s.Nodes[member]
	check := &repair.HandshakeCheck{Cluster: node.GetView(), Local: node.GetStore(), Logger: slog.New(slog.DiscardHandler)}
	require.NoError(s.t, check.CheckStatus(peer, s.Nodes[peer].GetStatus(), check.GetStatus()))
}

// requireExcluded requires that member exchanges only its status with each of peers.
func (s *script) requireExcluded(member int, peers ...int) {
	s.t.Helper()
	for _, peer := range peers {
		require.True(s.t, s.Nodes[member].GetView().Excluded[peer].Load(), "node %d has not excluded node %d", member, peer)
	}
}
