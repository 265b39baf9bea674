# A change of the lifecycle rules sent every body of the canceled batches

**Found by** an independent model tester. The [cancellation of deletes in flight](bug-replaced-rule-still-deletes.md) caused it.

**Symptom.** A node died with a batch of 2,000 objects of 50 KB in flight. On a link of 200 Mbit/s, three attempts to remove the rule each timed out after 15 s and 380 MB.

**Cause.** Each barrier read its object's body, and sent it to all members with the reproposal.

**Fix.** If a majority holds the record, a barrier reproposes it without the body, as a batch of reproposals does. It sends the body only if that fails, as
with members of an earlier release. The same removal took 5.7 s and 13 MB.

**Test.** `TestChangeOfTheRulesSendsNoBodies` in `internal/catalog` fails without the fix.

**Cost.** One more round trip if the first attempt fails. A repeated change still starts at the first object.
