package versioning

// mutation removes one rule from the protocol. journal/versioning-model.md has the rule of each.
type mutation string

const (
	noMutation                   mutation = ""
	skipBaseCommit               mutation = "skipBaseCommit"
	archiveAfterWrite            mutation = "archiveAfterWrite"
	stampArchiveAtSend           mutation = "stampArchiveAtSend"
	voteWithoutBody              mutation = "voteWithoutBody"
	deriveMarkers                mutation = "deriveMarkers"
	writeMarkerBeforeCommit      mutation = "writeMarkerBeforeCommit"
	finishPendingBeforeCommit    mutation = "finishPendingBeforeCommit"
	stampPendingAtWriteVersion   mutation = "stampPendingAtWriteVersion"
	stampPendingAtFinish         mutation = "stampPendingAtFinish"
	writeWithoutFinishingPending mutation = "writeWithoutFinishingPending"
	purgeWithoutFinishingPending mutation = "purgeWithoutFinishingPending"
	readWithoutPending           mutation = "readWithoutPending"
	listHistoryFirst             mutation = "listHistoryFirst"
	deleteInHistoryOnly          mutation = "deleteInHistoryOnly"
	expireInHistoryOnly          mutation = "expireInHistoryOnly"
	lockInHistoryOnly            mutation = "lockInHistoryOnly"
	expireHiddenEntry            mutation = "expireHiddenEntry"
	removePromotedEntry          mutation = "removePromotedEntry"
	promoteWithoutLock           mutation = "promoteWithoutLock"
	ignoreLocks                  mutation = "ignoreLocks"
	shortenRetention             mutation = "shortenRetention"
	trustOneClock                mutation = "trustOneClock"
	skipFenceOfHistoryWrite      mutation = "skipFenceOfHistoryWrite"
	skipFenceOfHistoryRead       mutation = "skipFenceOfHistoryRead"
	archiveLocallyOnPull         mutation = "archiveLocallyOnPull"
	refuseWithoutReproposal      mutation = "refuseWithoutReproposal"
	handOffByReplacingID         mutation = "handOffByReplacingID"
	handOffAsNewWrite            mutation = "handOffAsNewWrite"
	handOffWithoutTombstones     mutation = "handOffWithoutTombstones"
	handOffWithNewEpoch          mutation = "handOffWithNewEpoch"
	handOffLastVersionOnly       mutation = "handOffLastVersionOnly"
)

// counterexamples has the violation that each mutation must cause, and the lowest seed that shows it. After a change
// of the model, the test searches on from firstSeed; -search-from-zero logs the new lowest seeds.
// refuseWithoutReproposal needs too long a schedule for the search, and has a scripted test.
var counterexamples = []struct {
	mutation  mutation
	expected  violationKind
	firstSeed uint64
}{
	{skipBaseCommit, failedWriteVisible, 32},
	{archiveAfterWrite, versionLost, 0},
	{stampArchiveAtSend, deletedVersionListed, 156},
	{voteWithoutBody, bodyLost, 72},
	{deriveMarkers, failedWriteVisible, 73},
	{writeMarkerBeforeCommit, failedWriteVisible, 16},
	{finishPendingBeforeCommit, deletedVersionListed, 899},
	{stampPendingAtWriteVersion, deletedVersionListed, 281},
	{stampPendingAtFinish, deletedVersionListed, 263},
	{writeWithoutFinishingPending, deletedVersionListed, 59},
	{purgeWithoutFinishingPending, versionLost, 2336},
	{readWithoutPending, deletedVersionListed, 9},
	{listHistoryFirst, versionLost, 11},
	{deleteInHistoryOnly, deletedVersionListed, 62},
	{expireInHistoryOnly, lockedVersionRemoved, 189},
	{lockInHistoryOnly, lockedVersionRemoved, 799},
	{expireHiddenEntry, versionLost, 29},
	{removePromotedEntry, versionLost, 1777},
	{promoteWithoutLock, lockedVersionRemoved, 236},
	{ignoreLocks, lockedVersionRemoved, 15},
	{shortenRetention, lockedVersionRemoved, 1165},
	{trustOneClock, lockedVersionRemoved, 18},
	{skipFenceOfHistoryWrite, deletedVersionListed, 13},
	{skipFenceOfHistoryRead, deletedVersionListed, 65297},
	{archiveLocallyOnPull, deletedVersionListed, 10317},
	{handOffByReplacingID, failedWriteVisible, 32},
	{handOffAsNewWrite, duplicateVersion, 25},
	{handOffWithoutTombstones, duplicateVersion, 15},
	{handOffWithNewEpoch, duplicateVersion, 5042},
	{handOffLastVersionOnly, duplicateVersion, 2074},
}
