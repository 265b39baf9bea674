# A rollback that no running peer had seen lost objects

**Found by** an independent model tester, on real processes. **Partly fixed.**

**Symptom.** Two of three nodes acknowledged 20 objects while the third was down. After a power loss, one of the two
started from an earlier snapshot.

| Case | Result | State |
|---|---|---|
| The other holder starts without one body disk | It reverted the records on that disk, for good | Fixed |
| That holder could not open connections to the restored node | It knew no checkpoint of 30 s of writes | Fixed |
| The other holder stays off, and an operator vouches | The objects get 404 until it returns | Open |

**Causes.** Members learned checkpoints only by polling. And the rule that clears suspect marks after a power loss took a
record on an absent disk for one rotted copy of a failed write.

**Fix.** Each second a voter sends its checkpoint to the peers that lack it. A mark stays while the member with the damaged
record has lost bodies on a missing or failed disk that is still configured. The key gets 503 until the disk is mounted,
replaced or retired, or the key is written again. A cover of countable voters still proves a write failed.

**Why the last case has no fix.** Take a second run in which the objects were never sent, and the snapshot is the node's
current disk. The two running nodes have the same bytes, no witness and the same messages in both runs. `plenum vouch` exists
for the second run, so it must succeed in the first. Storing each write's existence on more than a majority would mean
refusing writes while one of three nodes is down. The operator's check for restored disks is the only evidence. When the
holder returns, it [reports the loss](bug-vouch-for-old-disks-revives-deleted-objects.md) if it had seen a later checkpoint.

**Tests.** `TestCheckpointReachesPeerThatCannotPoll` and `TestUnavailableBodyDiskDoesNotProveThatAWriteFailed` in
`test/interleaving`. `TestRollbackThatNoReachablePeerHasSeenHidesNoWrite` is the expected failure.

**Cost.** While records change, one small call and commit for each peer and second; see [fix-costs.md](fix-costs.md). A failed
write on a failed body disk blocks its key after a power loss, until the operator has dealt with that disk.
