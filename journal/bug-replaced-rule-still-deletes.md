# A replaced expiry rule still deleted the batches in flight

**Found by** an independent model tester, as a limit in the manual: 8,000 objects for each node, and 4,000 after a first, partial fix.

**Causes.** A batch checks the version of the rules in its prepare, and nothing stopped its tombstones afterwards. The retry of a
denied tombstone did not check the rules at all.

**Fix.** Before its prepare, a batch commits an *intent*: a small record with its key range and the version of its rules. A change of the rules
lists the intents after its own commit, and reproposes the objects that remain in their ranges, which outranks each tombstone in flight. Only then is it
acknowledged. Either the batch sees the new rules, or the change sees the intent, so no clock is involved. Each retry reads the rules after its prepare.
The sweep cancels and removes the intents that failed batches have left. A disk below its floor admits intents like deletes.

**Tests.** `TestRemovedRuleDeletesNothingAfterTheAcknowledgment`, `TestRemovedRuleCancelsAllBatchesInFlight` and
`TestRemovedRuleDeletesNothingThroughANodeThatReturns` fail without the cancellation, and the first two also without the check in the retry.
They replace `TestRemovedRuleDeletesAtMost4000Objects`. `TestIntentOfAKilledProcessIsRemoved` covers the sweep, and
`TestExpiryIntentIsStoredBelowTheFloor` the full disk. `TestExpiryOfLargeScansUsesSmallBatches` now counts only the writes of objects.

**Cost.** A batch takes six round trips and three syncs instead of two and one, so six batches are in flight instead of two. A change of the rules takes one more listing, and during a
pass reproposes up to 12,000 objects. If that fails, it gets 503 although the new rules apply. Expiry stalls below the last space limit, where a client can still delete a tile.

**Limits.** Nodes of an earlier release neither store nor cancel intents. Uploads have [their own fix](bug-replaced-rule-aborts-upload.md).

**Rejected.**

- *Send the rules' version as the guard of the tombstones.* A replica that has missed the new rules stores the tombstone, and anti-entropy spreads it.
- *Delay the acknowledgment by the 5 s that a batch may take.* A tombstone on a node that is down can return at any time.
