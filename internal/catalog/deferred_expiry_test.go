package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
)

// damageObject corrupts every copy of body, and lets a read of key find that.
func (f *fixture) damageObject(key string, body []byte) {
	for _, node := range f.Nodes {
		require.Positive(f.t, node.CorruptContent(body[100:200]))
	}
	require.ErrorIs(f.t, getLastError(f.readObject(2, newRoot(), key)), quorum.ErrDamaged)
}

// putUndecidedObject leaves an acknowledged write, and on node 2 a later failed one, without an intact copy of either.
func (f *fixture) putUndecidedObject(key string) {
	body := generateBody(4096)
	require.NoError(f.t, f.putObject(0, key, body))
	f.waitForReplicas()
	dropped := f.Drop(selectWrites("o").To(0, 1))
	require.ErrorIs(f.t, f.putObject(2, key, body), quorum.ErrNoQuorum)
	time.Sleep(100 * time.Millisecond) // The write fails without waiting for node 2 to store it.
	dropped.Disable()
	f.damageObject(key, body)
}

func (f *fixture) requireNoExpiryFailure() {
	f.t.Helper()
	for member := range f.Nodes {
		state := f.getCatalog(member).GetJobStates()[0]
		require.False(f.t, state.HasWork, "node %d: %s", member, state.Cause)
	}
}

func TestExpiryDeletesAnObjectWhoseCopiesAreAllDamaged(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		body := generateBody(4096)
		require.NoError(t, f.putObject(0, "damaged", body))
		f.putObjects("intact")
		f.waitForReplicas()
		f.damageObject("damaged", body)

		f.setRules(catalog.LifecycleRule{Date: pastDate})
		f.startSweepers()
		time.Sleep(5 * time.Second)
		f.requireKeys()
		f.requireAbsent("damaged")
		f.requireNoExpiryFailure()
	})
}

func TestExpiryReportsAndRetriesAnUndecidedKey(t *testing.T) {
	for name, subject := range map[string]struct {
		resolve      func(f *fixture)
		expectedKeys []string
	}{
		"overwritten": {func(f *fixture) { f.putObjects("run/") }, nil},
		"deleted":     {func(f *fixture) { require.NoError(f.t, f.deleteObjects(0, "run/")) }, nil},
		"overwritten without the rule": {func(f *fixture) {
			f.setRules()
			f.putObjects("run/")
		}, []string{"run/"}},
	} {
		t.Run(name, func(t *testing.T) {
			runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
				f.putUndecidedObject("run/")
				f.plantObjects("run/", 11_000) // More batches than a turn has in flight.
				time.Sleep(time.Until(time.Now().Truncate(testDay).Add(testDay)))
				f.setRules(catalog.LifecycleRule{Date: pastDate})
				f.StartRepair()
				time.Sleep(5 * time.Second)
				f.requireKeys("run/")

				for _, node := range f.Nodes {
					node.Restart()
				}
				f.StartRepair()
				time.Sleep(25 * time.Second)
				for member := range f.Nodes {
					state := f.getCatalog(member).GetJobStates()[0]
					require.True(t, state.HasWork, "node %d", member)
					require.Contains(t, state.Cause, `key "run/" in bucket tiles remains: damage`)
				}

				subject.resolve(f)
				time.Sleep(25 * time.Second) // The next day's pass has not begun.
				f.requireKeys(subject.expectedKeys...)
				f.requireNoExpiryFailure()
				require.Empty(t, f.listLocalRecords(0, "x"))
			})
		})
	}
}

// Repair reverts the later write as soon as the acknowledged one is readable again, for example from a body disk that returns.
func TestListingShowsTheAcknowledgedObjectBesideADamagedFailedWrite(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		acknowledged := generateBody(4096)
		require.NoError(t, f.putObject(0, "key", acknowledged))
		f.waitForReplicas()
		dropped := f.Drop(selectWrites("o").To(0, 1))
		require.ErrorIs(t, f.putObject(2, "key", acknowledged[:4000]), quorum.ErrNoQuorum)
		time.Sleep(100 * time.Millisecond)
		dropped.Disable()
		f.damageObject("key", acknowledged)
		for member := range f.Nodes {
			page, err := f.getCatalog(member).ListObjects(f.ctx, newRoot(), bucket, catalog.ListOptions{Limit: 10})
			require.NoError(t, err)
			require.EqualValues(t, len(acknowledged), page.Items[0].Size, "listing through node %d", member)
		}
	})
}
