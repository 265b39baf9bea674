# A restore just after a full node's recovery served the previous value

**Found by** a model developer, in process.

**Symptom.** Two of three nodes held a write. One was emptied, and recovered on a full disk with only a suspect mark. Within three seconds the other was restored
from a backup. Reads returned the previous value, where they should get 500 because every copy is destroyed.

**Cause.** The donor's checkpoint had not yet passed the write, so its restored disk counted as intact, and as proof that the write had failed. The fault model
excepts so recent a rollback because no node has the information. Here the recovering node had seen the write.

**Fix.** A voter advances its checkpoint, if its records have changed, when a peer begins to certify it. The peer stores that checkpoint before it votes.

**Test.** `TestMarkOfAFullNodeOutlastsTheRestoreOfTheOnlyHolder` in `test/interleaving`, which no longer waits for the periodic checkpoint.

**Cost.** At most one more commit on each donor of a recovery.
