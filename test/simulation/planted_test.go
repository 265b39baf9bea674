package simulation

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
	"plenum/test/history"
)

// brokenBackend puts a bug in front of a correct cluster.
type brokenBackend struct {
	*backend
	bug func(e *exchange)
}

// exchange is one request, which a bug may forward, change or answer itself.
type exchange struct {
	*history.Operation
	backend       *backend
	ctx           context.Context
	body, content []byte
}

func (b brokenBackend) Send(ctx context.Context, operation *history.Operation, body []byte) []byte {
	e := &exchange{Operation: operation, backend: b.backend, ctx: ctx, body: body}
	b.bug(e)
	return e.content
}

func (e *exchange) forward() { e.content = e.backend.Send(e.ctx, e.Operation, e.body) }

// send makes another request for the same key, which the client does not see.
func (e *exchange) send(kind history.Kind, body []byte) (*history.Operation, []byte) {
	operation := &history.Operation{Kind: kind, Endpoint: e.Endpoint, Bucket: e.Bucket, Key: e.Key, Value: e.Value}
	return operation, e.backend.Send(context.WithoutCancel(e.ctx), operation, body)
}

func (e *exchange) acknowledge() { e.Status = http.StatusOK }

// plantedBug replaces the handling of one kind of request.
type plantedBug struct {
	name string
	rule history.Rule
	kind history.Kind
	run  func(e *exchange)
}

var plantedBugs = []plantedBug{
	{"PUT is discarded", history.RuleLostWrite, history.KindPut, func(e *exchange) {
		e.acknowledge()
		e.ResponseETag = e.Value.ETag
	}},
	{"DELETE is discarded", history.RuleResurrection, history.KindDelete, (*exchange).acknowledge},
	{"PUT is applied again later", history.RuleStaleRead, history.KindPut, func(e *exchange) {
		e.forward()
		e.sendPutLater()
	}},
	{"failed PUT is applied later", history.RuleLateWrite, history.KindPut, func(e *exchange) {
		e.Status = http.StatusServiceUnavailable
		e.sendPutLater()
	}},
	{"condition is tested before the write", history.RuleCondition, history.KindPut, func(e *exchange) {
		if current, _ := e.send(history.KindHead, nil); current.Value.ETag != e.Condition.IfMatch || !current.IsSuccess() {
			e.forward()
			return
		}
		time.Sleep(50 * time.Millisecond)
		e.forwardWithoutCondition()
	}},
	{"DELETE ignores its condition", history.RuleCondition, history.KindDelete, (*exchange).forwardWithoutCondition},
	{"copy ignores its condition", history.RuleCondition, history.KindCopy, (*exchange).forwardWithoutCondition},
	{"Complete ignores its condition", history.RuleCondition, history.KindComplete, (*exchange).forwardWithoutCondition},
	{"PUT is applied after its 412", history.RuleRefusedWrite, history.KindPut, func(e *exchange) {
		e.forward()
		if e.Status == http.StatusPreconditionFailed {
			e.send(history.KindPut, e.body)
		}
	}},
	{"self-copy is a GET and a PUT", history.RuleStaleRead, history.KindSelfCopy, func(e *exchange) {
		current, content := e.send(history.KindGet, nil)
		if !current.IsSuccess() || strings.Contains(current.Value.ETag, "-") {
			e.forward()
			return
		}
		time.Sleep(200 * time.Millisecond)
		put, _ := e.send(history.KindPut, content)
		e.Status, e.Code, e.ResponseETag = put.Status, put.Code, put.ResponseETag
	}},
	{"self-copy is discarded", history.RuleLinearizability, history.KindSelfCopy, func(e *exchange) {
		current, _ := e.send(history.KindHead, nil)
		e.Status, e.Code, e.ResponseETag = current.Status, current.Code, current.Value.ETag
	}},
	{"DeleteBucket is discarded", history.RuleBucket, history.KindDeleteBucket, (*exchange).acknowledge},
	{"DeleteBucket deletes objects", history.RuleBucket, history.KindDeleteBucket, func(e *exchange) {
		e.backend.Send(e.ctx, &history.Operation{Kind: history.KindDelete, Bucket: e.Bucket, Keys: []string{"a", "b"}}, nil)
		e.forward()
	}},
	{"policy outlasts its bucket", history.RuleBucket, history.KindDeleteBucket, func(e *exchange) {
		policy, _ := e.send(history.KindGetPolicy, nil)
		e.forward()
		if policy.IsSuccess() && e.IsSuccess() {
			e.send(history.KindCreateBucket, nil)
			e.backend.Send(e.ctx, &history.Operation{Kind: history.KindPutPolicy, Bucket: e.Bucket, Value: policy.Value}, nil)
		}
	}},
	{"abort is discarded", history.RuleMultipart, history.KindAbortUpload, (*exchange).acknowledge},
	{"body is truncated", history.RuleContent, history.KindGet, func(e *exchange) {
		e.forward()
		e.content = e.content[:len(e.content)/2]
	}},
	{"listing is reversed", history.RuleListing, history.KindList, func(e *exchange) {
		e.forward()
		slices.Reverse(e.Page.Entries)
	}},
	{"quorum read is served as available", history.RuleLabel, history.KindGet, func(e *exchange) {
		e.forward()
		e.Label = history.LabelPossiblyStale
	}},
	{"one node has no objects", history.RuleConvergence, history.KindGet, func(e *exchange) {
		if e.Final && e.Endpoint == 0 {
			e.Status, e.Label = http.StatusNotFound, history.LabelQuorum
			return
		}
		e.forward()
	}},
	{
		"unknown error",
		history.RuleStatus,
		history.KindPut,
		func(e *exchange) { e.Status = http.StatusInternalServerError },
	},
	{"write without a majority", history.RuleMajority, history.KindDelete, func(e *exchange) {
		e.forward()
		if e.Status == http.StatusServiceUnavailable {
			e.acknowledge()
		}
	}},
	{"slow refusal", history.RuleRefusalTime, history.KindDelete, func(e *exchange) {
		e.forward()
		if e.Status == http.StatusServiceUnavailable {
			time.Sleep(2100 * time.Millisecond)
		}
	}},
}

func (e *exchange) sendPutLater() {
	late := *e
	late.Operation = new(*e.Operation)
	e.backend.handlers.Go(func() {
		time.Sleep(time.Second)
		late.send(history.KindPut, late.body)
	})
}

func (e *exchange) forwardWithoutCondition() {
	condition := e.Condition
	e.Condition = history.Condition{}
	e.forward()
	e.Condition = condition
}

// checkBrokenCluster runs the workload with bug on one of three nodes, then cuts
// that node off, and returns the checker's report.
func checkBrokenCluster(t *testing.T, bug plantedBug, seed uint64, isVersioned bool) *history.Report {
	var recorder *history.Recorder
	synctest.Test(t, func(t *testing.T) {
		b := &backend{cluster: testcluster.New(t, testcluster.Options{Size: 3, SyncDelay: time.Millisecond}), isVersioned: isVersioned}
		recorder = history.NewRecorder(
			history.Options{Endpoints: make([]string, 3), Backend: brokenBackend{b, func(e *exchange) {
				if e.Kind == bug.kind && e.Endpoint == 0 {
					bug.run(e)
				} else {
					e.forward()
				}
			}}},
		)
		defer recorder.Close()
		require.True(t, recorder.CreateBucket(t.Context(), history.Target{}).IsSuccess())
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		recorder.Run(ctx, history.Workload{Seed: seed, ClientCount: 12, DrawSize: drawSize, IsVersioned: isVersioned})
		time.Sleep(2 * time.Second)
		b.cluster.WaitUntilConverged()
		require.NoError(t, recorder.ReadAll(t.Context(), false))

		b.cluster.Partition(0)
		start := recorder.GetTime()
		recorder.Delete(t.Context(), history.Target{Key: "refused"})
		recorder.AddOutage(start, []int{0})
	})
	return history.Check(recorder.GetHistory())
}

func TestCheckerFindsPlantedBugs(t *testing.T) { requirePlantedBugsFound(t, plantedBugs, false) }

func requirePlantedBugsFound(t *testing.T, bugs []plantedBug, isVersioned bool) {
	const workloadCount = 30
	t.Parallel()
	require.Empty(t, checkBrokenCluster(t, plantedBug{}, 0, isVersioned).Violations, "without a bug")
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			// Some bugs need a race, which not every short workload has.
			for seed := range uint64(workloadCount) {
				violations := checkBrokenCluster(t, bug, seed, isVersioned).Violations
				if slices.ContainsFunc(violations, func(v history.Violation) bool { return v.Rule == bug.rule }) {
					return
				}
			}
			require.Failf(t, "the checker missed the bug", "no violation of %q in %d workloads", bug.rule, workloadCount)
		})
	}
}
