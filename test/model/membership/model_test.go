package membership

import (
	"flag"
	"testing"
)

var (
	seedCount       = flag.Uint64("seeds", 5_000, "the number of seeds that run the complete protocol")
	searchSeedCount = flag.Uint64("search", 0, "if above 0, the number of seeds among which each mutation must fail, in place of its known seed")
)

// mutation removes one rule.
type mutation string

const (
	countOldRounds               mutation = "countOldRounds"
	skipAgreement                mutation = "skipAgreement"
	skipTransferOfRecords        mutation = "skipTransferOfRecords"
	skipTransferOfPromises       mutation = "skipTransferOfPromises"
	keepVotesInTransfer          mutation = "keepVotesInTransfer"
	countBeforeTransfer          mutation = "countBeforeTransfer"
	voteWithoutTransfer          mutation = "voteWithoutTransfer"
	keepVotesAfterMissedTransfer mutation = "keepVotesAfterMissedTransfer"
	collectAcrossConfigurations  mutation = "collectAcrossConfigurations"
	ignoreEarlierPurges          mutation = "ignoreEarlierPurges"
	acceptRemovedOrigin          mutation = "acceptRemovedOrigin"
)

// failingSeeds has a result of the flag -search for each mutation.
var failingSeeds = map[mutation]uint64{
	countOldRounds: 3176, skipAgreement: 31110, skipTransferOfRecords: 249, skipTransferOfPromises: 121774, acceptRemovedOrigin: 1283,
}

// scripts have the schedules that the search rarely finds.
var scripts = map[mutation]func(*system){
	keepVotesInTransfer:          func(y *system) { y.runRivals(false, false) },
	keepVotesAfterMissedTransfer: func(y *system) { y.runRivals(true, true) },
	voteWithoutTransfer:          func(y *system) { y.runRivals(true, true) },
	countBeforeTransfer:          func(y *system) { y.runRivals(true, false) },
	collectAcrossConfigurations:  (*system).runCollectionAcrossAddition,
	ignoreEarlierPurges:          (*system).runLatePurge,
}

func TestScriptsNeedTheirRules(t *testing.T) {
	for removed, script := range scripts {
		for _, tested := range []mutation{"", removed} {
			y := newScriptedSystem(tested)
			if script(y); y.finish() != (tested == "") {
				t.Errorf("the script for %s with the mutation %q has the history %+v", removed, tested, y.history)
			}
		}
	}
}

func TestAnswersAreLinearizable(t *testing.T) {
	t.Parallel()
	var purgeCount, changeCount int
	for seed := range *seedCount {
		y := newSystem(seed, "")
		if !y.run() {
			t.Fatalf("seed %d is not linearizable: %+v", seed, y.history)
		}
		purgeCount, changeCount = purgeCount+y.purgeCount, changeCount+y.changeCount
	}
	if t.Logf("%d purges and %d changes of the voters", purgeCount, changeCount); purgeCount == 0 || changeCount == 0 {
		t.Error("expected both purges and changes")
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	for removed, knownSeed := range failingSeeds {
		t.Run(string(removed), func(t *testing.T) {
			t.Parallel()
			first, end := knownSeed, knownSeed+1
			if *searchSeedCount > 0 {
				first, end = 0, *searchSeedCount
			}
			for seed := first; seed < end; seed++ {
				if !newSystem(seed, removed).run() {
					t.Logf("%s: seed %d is not linearizable", removed, seed)
					return
				}
			}
			t.Errorf("the seeds from %d to %d are linearizable", first, end-1)
		})
	}
}
