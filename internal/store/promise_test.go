package store

import (
	"fmt"
	"testing"
	"testing/synctest"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/keyindex"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func makeProposal(mode replica.QueryMode, time uint64) *replica.QueryRequest {
	return &replica.QueryRequest{
		Keys:      []record.KeyVersion{{Key: "o"}},
		Proposals: []replica.KeyProposal{{Proposal: replica.Proposal{Mode: mode, Version: makeVersion(time)}}},
		Origin:    replica.Origin{Member: 1},
	}
}

func (h *harness) propose(mode replica.QueryMode, time uint64) replica.ProposalOutcome {
	reply, err := h.Propose(background, makeProposal(mode, time))
	require.NoError(h.t, err)
	return reply.Outcomes[0]
}

// requestVote is apply without a proof.
func (h *harness) requestVote(item replica.Item) replica.ApplyOutcome {
	reply, err := h.Apply(background, &replica.ApplyRequest{Origin: replica.Origin{Member: 1}, Items: []replica.Item{item}})
	require.NoError(h.t, err)
	return reply.Results[0].Outcome
}

func TestProposalIsAnsweredOnlyBelowTheDurableBound(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		const proposedTime = 1 << 40
		synced := make(chan struct{})
		h.inject(func(operation errorfs.Op) error {
			if isSync(operation) {
				<-synced
			}
			return nil
		})
		reply, err := h.Query(background, makeProposal(replica.ModePropose, proposedTime))
		close(synced)
		require.NoError(t, err)
		require.Equal(t, []replica.ProposalOutcome{replica.ProposalDeferred}, reply.Outcomes)
		require.Equal(t, replica.ProposalAccepted, h.propose(replica.ModePropose, proposedTime))
		require.Equal(t, replica.ProposalBelowFloor, h.propose(replica.ModePropose, proposedTime-1))
		require.Equal(t, replica.Stored, h.requestVote(makeObject("o", 1, 10)), "a proposal promises nothing")

		h.crash()
		require.Greater(t, h.GetHeader().Clock, uint64(proposedTime))
		require.Equal(t, replica.ProposalBelowFloor, h.propose(replica.ModePropose, proposedTime-1))
		require.Equal(t, replica.Denied, h.requestVote(makeObject("o", proposedTime-1, 10)))
	})
}

func TestTentativeRecordIsDurableAndMatchesNoDigest(t *testing.T) {
	runStoreTest(t, Options{SlotCount: 1}, func(t *testing.T, h *harness) {
		item := makeObject("o", 10, 1000)
		h.propose(replica.ModePrepare, 20)
		require.Equal(t, replica.Denied, h.requestVote(item))
		voteDigest := record.HashRecord(item.Key, item.Version).Low | 1
		requireTentative := func(expected bool) {
			t.Helper()
			synctest.Wait()
			h.requireStored(item)
			require.Equal(t, expected, h.lookup("o").Tentative)
			require.Equal(t, expected, h.getStatus().TentativeCount == 1)
			query, err := h.Query(background, &replica.QueryRequest{Keys: []record.KeyVersion{item.KeyVersion()}, SlotDigests: []uint64{voteDigest}})
			require.NoError(t, err)
			require.Equal(t, expected, len(query.Differences) == 1)
			page, err := h.List(background, &replica.ListRequest{Prefix: "o", Limit: 10, Known: new(h.getStatus().Digest)})
			require.NoError(t, err)
			require.Equal(t, expected, !page.Omitted)
			summary, err := h.Summarize(background, &replica.SummarizeRequest{Ranges: []record.VersionRange{record.AllVersions}})
			require.NoError(t, err)
			require.Equal(t, expected, summary.Summaries[0].HasTentative)
			scan, err := h.Scan(background, &replica.ScanRequest{Range: record.AllVersions, OnlyTentative: true})
			require.NoError(t, err)
			require.Equal(t, expected, len(scan.Keys) == 1)
		}
		requireTentative(true)
		h.crash()
		requireTentative(true)
		require.Equal(t, replica.Denied, h.requestVote(item))
		require.Equal(t, replica.Stored, h.apply(item).Outcome)
		requireTentative(false)
		require.Equal(t, replica.Stored, h.requestVote(item), "a vote stays a vote")
		require.NoError(t, h.SetTentative(background, []record.KeyVersion{item.KeyVersion()}, true))
		require.NoError(t, h.Flush(background))
		h.crash()
		requireTentative(true)
		require.Empty(t, h.verify().Problems)
	})
}

func TestReproposalSharesTheBodyThroughCompaction(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		item := makeObject("o", 10, 20_000)
		h.apply(item, makeObject("odead", 11, 100_000))
		logBytes := h.GetMetrics().LogBytes
		item.Record = item.Repropose(makeVersion(20))
		require.Equal(t, replica.Stored, h.apply(item).Outcome)
		require.Less(t, h.GetMetrics().LogBytes-logBytes, uint64(1000))
		h.requireStored(item)

		h.apply(makeTombstone("odead", 30))
		require.NoError(t, h.Compact(background))
		require.Positive(t, h.GetMetrics().DeletedSegments)
		h.crash()
		h.requireStored(item)
		require.Empty(t, h.verify().Problems)
	})
}

// A batch of this size is looked up among the tombstones of the version index.
func TestConfirmKeepsTheLineageOfTombstones(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		request, lineage := &replica.ConfirmRequest{}, record.Lineage{Root: makeVersion(1)}
		for index := range uint64(2 * keyindex.MinBatchLookups) {
			tombstone := makeTombstone(fmt.Sprint("o", index), 10+index)
			tombstone.Lineage = lineage.WithApplied(tombstone.Version)
			h.apply(tombstone)
			request.Tombstones = append(request.Tombstones, tombstone.KeyVersion())
		}
		_, err := h.Confirm(background, request)
		require.NoError(t, err)
		for _, tombstone := range request.Tombstones {
			confirmed := h.lookup(tombstone.Key)
			require.True(t, confirmed.Confirmed)
			require.Equal(t, lineage.WithApplied(tombstone.Version), confirmed.Lineage)
		}
	})
}

func TestBatchOfTombstonesVotesForItsTentativeOne(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		var tombstones []replica.Item
		for index := range uint64(2 * keyindex.MinBatchLookups) {
			tombstones = append(tombstones, makeTombstone(fmt.Sprint("o", index), 10+index))
		}
		h.apply(tombstones...)
		last := &tombstones[len(tombstones)-1]
		require.NoError(t, h.SetTentative(background, []record.KeyVersion{last.KeyVersion()}, true))
		last.Committed = true
		_, err := h.Apply(background, &replica.ApplyRequest{Background: true, Items: tombstones})
		require.NoError(t, err)
		require.False(t, h.lookup(last.Key).Tentative)
	})
}
