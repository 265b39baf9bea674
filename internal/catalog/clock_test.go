package catalog_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/testcluster"
)

const year = 365 * 24 * time.Hour

func TestOneWrongClockChangesNeitherLastModifiedNorTheCurrentTime(t *testing.T) {
	for _, scenario := range []struct {
		size          int
		offset, delay time.Duration
	}{{5, -year, 0}, {5, year, 0}, {3, -year, time.Second}, {3, year, time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := testcluster.New(t, testcluster.Options{Size: scenario.size, ManualRepair: true})
			f := &fixture{Cluster: cluster, t: t, ctx: t.Context()}
			require.NoError(t, f.getCatalog(0).CreateBucket(f.ctx, newRoot(), bucket))
			f.Nodes[1].SetClockOffset(scenario.offset)
			time.Sleep(scenario.delay)
			for member, node := range f.Nodes {
				for index, condition := range []catalog.Condition{{}, ifAbsent} {
					key := fmt.Sprint(member, index)
					require.NoError(t, f.putObjectIf(member, key, nil, condition))
					require.WithinDuration(t, time.Now(), f.requireBody(key, nil).Modified, 2*time.Second, "node %d", member)
				}
				now, err := node.GetCoordinator().ReadWallTime(f.ctx)
				require.NoError(t, err)
				require.WithinDuration(t, time.Now(), now, time.Second, "node %d", member)
			}
		})
	}
}

func TestClockThatHasJustJumpedBackDoesNotMakeLastModifiedEarly(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Second)
		f.Nodes[0].SetClockOffset(-year)
		for member := range 2 {
			require.NoError(t, f.putObject(member, "key", nil))
			require.WithinDuration(t, time.Now(), f.requireBody("key", nil).Modified, 2*time.Second)
		}
	})
}

// Node 0 has measured the clock of node 1 since its jump, but that of node 2 only before.
func TestHeartbeatFromBeforeAClockJumpDoesNotDateAWrite(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Second)
		defer f.Hold(testcluster.Requests("Query").From(0).To(2)).Release()
		f.Nodes[0].SetClockOffset(-year)
		time.Sleep(700 * time.Millisecond)
		require.NoError(t, f.putObject(0, "key", nil))
		require.WithinDuration(t, time.Now(), f.requireBody("key", nil).Modified, 2*time.Second)
	})
}
