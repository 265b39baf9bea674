# A root key that no member remembers counts as new (open)

**Found by** an independent model tester, by reading; then run on three real nodes of commit 4560ac0.

**Symptom.** The root secret was rotated, and node 0 was then restarted with the old one. All three nodes refused it. After each node's
`SETTINGS` file had been removed, which stands for a rotation before histories were kept or over 16 rotations ago, node 0 accepted it.
The others refused it, and the status warned that the values differ.

**Cause.** A value that is in no member's history is taken for the first step of a rotation; see
[configuration-agreement.md](configuration-agreement.md).

**Fix.** None. The files and messages of this case equal those of a real rotation, so no node can tell them apart. Refusing every new
value until a majority has it would close the case, but the first nodes of an emergency rotation would accept no root key or admin
token at all. That was not tried.

Two related limits were not run, and stay in the manual. A restore of the whole cluster brings back revoked keys, because no disk has
the revocation. A node that is cut off serves a revoked key in available mode, because no message reaches it.

**Test.** `TestValueThatHasLeftEveryHistoryStaysRetired` in `internal/peer` is the expected failure.

**Cost.** None.
