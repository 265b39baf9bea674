# An Abort ignored the Completes of an earlier release, and a change of rules never finished

**Found by** independent model testers: the first symptom on real nodes, the other two by reading. All three were then reproduced in virtual time.

## Abort

**Symptoms.** A node of commit 4560ac0 stored an upload's object, and crashed before it closed the upload. After the upgrade, an Abort got 204 and the object stayed.
If that object had reached only a minority, it appeared after the Abort.

**Cause.** An Abort examined the object's key only if it found a completion marker, and recognized the object by the upload's ID. Those releases wrote no marker, and stored the ID only for a conditional Complete.

| Option | Verdict |
|---|---|
| Examine the key in every Abort | That copies the key's content to a majority, which [the marker was added to avoid](bug-concurrent-aborts-livelock.md). |
| A flag in the upload's record | Commit 993034b refuses unknown flags, so it could not continue such an upload during a rolling upgrade. |
| **A flag in the upload's ID** | Chosen. The first hexadecimal digit was always 0, and is now 1. Earlier releases treat the ID as opaque. |
| Recognize the object by its ETag | Rejected on paper. A client that gives up one upload and completes another of the same file would get 404 for its Abort. |
| **Recognize it by a blob of one of the parts** | Chosen. Blob IDs are random. UploadPartCopy shares blobs too, so the part must be older than the object. |

If every part was replaced after the interrupted Complete, nothing links the object to the upload, and the Abort still gets 204. The records then equal those beside the object of another upload, where 204 is required.
That is harmless: the Complete never answered, so it overlaps the Abort, and both may then succeed. The object was readable before, stays whole, and nothing takes effect afterwards
(`TestAbortAfterTheReplacementOfAllPartsLeavesTheObjectOfAnEarlierReleaseWhole`).

**Tests.** `internal/catalog/earlier_upload_test.go`.

**Cost.** An Abort of an upload from before the upgrade reproposes the key. Such uploads expire after seven days by default.

## Removing a lifecycle rule

**Symptom.** With round trips of 20 ms and a client timeout of 500 ms, 20 attempts to remove a rule all timed out. Each reproposed the 2,000 objects of a batch from the first one again.

**Fix.** The cancellation of a batch outlasts its request. A retry through the same node waits for it, and one through any node skips the batches that have finished.
Storing a position in the intent was rejected: the intent's version says which member owns it, and a concurrent cancellation could write it back after its deletion.

**Test.** `TestRemovalOfARuleSucceedsForAClientWhoseTimeoutIsShorterThanOneBatch`.
