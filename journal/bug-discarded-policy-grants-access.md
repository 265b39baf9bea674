# A policy from a discarded history published objects in available mode

**Found by** an independent model tester. The cluster was restored, and one node then restored from a later backup with a wider policy. Without a majority, that node served a private
object to an anonymous available-mode read, also after the vouch had discarded the policy.

**Cause.** A possibly stale read replaces each record that controls access with the newest one that the process has seen, so that it forgets no revocation. That included
the records of a disk that did not vote, and the process kept them for good.

**Fix.** Only a voting disk's records are remembered. A newer tombstone on any other disk still denies access. If it has a newer live record with other
content, which may grant more or less, the read gets 503.

**Test.** `TestPolicyOnADiskThatDoesNotVoteGrantsNothing`.

**Cost.** Without a majority, a recovering node refuses the available-mode reads that depend on a bucket or policy which it has in a newer version than the nodes that answer.
