# A replaced expiry rule still deletes the batches in flight

Partly fixed.

**Found by** an independent model tester, as a limit in the manual that 853e423 had doubled to 8,000 objects for each node.

**Cause.** A batch checks the version of the rules in its prepare. Nothing stops its tombstones afterwards.

**Fix.** Two batches of 2,000 are in flight instead of four, which restores the bound of 4,000.

**Test.** `TestRemovedRuleDeletesAtMost4000Objects`. Without the fix, all of its 5,000 objects are deleted.

**Cost.** Expiry that round trips limit can be up to half as fast. With round trips of 30 ms in virtual time it deletes 60,000 objects
a second. It was not measured on real disks.

**Open:** those 4,000. `TestRemovedRuleDeletesNothingAfterTheAcknowledgment` is the expected failure.

- *Send the rules' version as the guard of the tombstones.* That test still failed: a replica reports an outdated guard, but stores the
  items. A refusal would not suffice either, since a replica that has missed the new rules stores the tombstone, and anti-entropy spreads it.
- *Delay the acknowledgment of the new rules by the 5 s that a batch may take.* Not built: it saves no object.
- *Store each batch's key range before its prepare, and let a change of the rules repropose the live keys in those ranges.* That would be complete, since a
  reproposal outranks the tombstones in flight. Not built, as riskier than the bug: expiry would need a write before each batch, which a disk below its floor
  refuses while it still accepts deletes, and each failed batch would leave a range that the next change of the rules must wait for.
