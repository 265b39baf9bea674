package catalog_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// selectSweepRequest selects node 1's Apply requests for the record at index, in the order of their first requests.
func selectSweepRequest(index int) testcluster.Filter {
	var mutex sync.Mutex
	var seen []record.KeyVersion
	return selectWrites("i").From(1).And(func(message *testcluster.Message) bool {
		mutex.Lock()
		defer mutex.Unlock()
		written := getFirstItem(message).KeyVersion()
		if !slices.Contains(seen, written) {
			seen = append(seen, written)
		}
		return slices.Index(seen, written) == index && !message.Request.(*replica.ApplyRequest).WriteBack
	})
}

func TestUploadThatSurvivesAChangeOfTheRulesStaysOpen(t *testing.T) {
	for name, scenario := range map[string]struct {
		rules  []catalog.LifecycleRule
		held   testcluster.Filter
		isOpen bool
	}{
		"held intent":           {rules: []catalog.LifecycleRule{{UploadDays: 1}}, held: selectSweepRequest(0), isOpen: true},
		"held approval":         {rules: []catalog.LifecycleRule{{UploadDays: 1}}, held: selectSweepRequest(1), isOpen: true},
		"held tombstone":        {rules: []catalog.LifecycleRule{{UploadDays: 1}}, held: selectWrites("u").From(1)},
		"no rule and intent":    {held: selectSweepRequest(0), isOpen: true},
		"no rule and tombstone": {held: selectWrites("u").From(1)},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				upload := f.createUpload("scan", catalog.Checksum{})
				f.setRules(scenario.rules...)
				f.waitForReplicas()
				time.Sleep(3 * testDay)
				held := f.Hold(scenario.held)
				f.startSweeper(1)
				f.WaitForMessages(held, len(f.Nodes))
				f.setRules(catalog.LifecycleRule{UploadDays: 100})
				requireState := func() {
					if err := getError(f.uploadPart(0, upload, 1, tile)); scenario.isOpen {
						require.NoError(t, err)
					} else {
						require.ErrorIs(t, err, catalog.ErrNoSuchUpload)
					}
				}
				requireState()
				held.Release()
				time.Sleep(testDay)
				requireState()
				require.Empty(t, f.listLocalRecords(0, "i"))
			}, func(options *catalog.Options) { options.LifecycleDay, options.UploadExpiry = testDay, 70*time.Second })
		})
	}
}

func TestUploadExpiresOnFullDisks(t *testing.T) {
	for _, freeBytes := range []int64{0, 1 << 20} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.uploadParts(f.createUpload("scan", catalog.Checksum{}), tile)
			f.waitForReplicas()
			for _, node := range f.Nodes {
				node.FillDisk(freeBytes)
			}
			time.Sleep(10 * time.Second)
			require.ErrorIs(t, f.putObject(0, "other", tile), quorum.ErrDiskFull)
			f.startSweepers()
			time.Sleep(2 * time.Minute)
			require.Empty(t, f.listLocalRecords(1, "u"))
			require.Empty(t, f.listLocalRecords(1, "m"))
		}, withUploadExpiry(70*time.Second))
	}
}
