package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/test/xfail"
)

func TestRemovedRuleDeletesNothingAfterTheAcknowledgment(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		f.setRules(catalog.LifecycleRule{Date: pastDate})
		tombstones := f.Hold(selectWrites("o"))
		f.startSweeper(1)
		f.WaitForMessages(tombstones, 3)
		f.setRules()
		f.requireKeys("key")
		tombstones.Release()
		time.Sleep(time.Second)
		_, _, err := f.readObject(0, newRoot(), "key")
		xfail.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestRemovedRuleDeletesAtMost4000Objects(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.plantObjects("acquisition/", 5000)
		f.setRules(catalog.LifecycleRule{Date: pastDate})
		tombstones := f.Hold(selectWrites("o"))
		f.startSweeper(1)
		f.WaitForMessages(tombstones, 3)
		time.Sleep(time.Second)
		f.setRules()
		tombstones.Release()
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 4000, f.getCatalog(1).GetExpiredCount())
	})
}
