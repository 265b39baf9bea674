# A root key that no member remembers counted as new

**Found by** an independent model tester, by reading; then run on three real nodes of commit 4560ac0.

**Symptom.** The root secret was rotated, and node 0 was then restarted with the old one. All three nodes refused it. After each node's
`SETTINGS` file had been removed, which stands for a rotation before histories were kept or over 16 rotations ago, node 0 accepted it.
The others refused it, and the status warned that the values differ.

**Cause.** A value that is in no member's history was taken for the first step of a rotation; see
[configuration-agreement.md](configuration-agreement.md).

The files and messages of this case equal those of a real rotation, so no node can tell them apart.

| Option | Verdict |
|---|---|
| An unbounded history | Helps only with the 17th rotation. A history is still lost with its disks, and release 0.1.0 kept none. |
| Accept an unknown value only while the histories are provably complete | Worked out on paper. No existing cluster can prove that, and a new one loses the proof at its first disk replacement, unless histories are merged between members. |
| **Accept a value that is new to a member only once a majority has it** | Chosen. It needs no history, and removes the notion of a predecessor. |

The first attempt had rejected the last option, because the first nodes of an emergency rotation then accept neither key. That matters less than it seemed:
the other nodes refuse the new key at that time anyway, so it was of no use through one URL, and the loop of a rolling restart needs no token. A planned rotation uses the secondary keys, and fails no request.

Two related limits were not run, and stay in the manual. A restore of the whole cluster brings back revoked keys, because no disk has
the revocation. A node that is cut off serves a revoked key in available mode, because no message reaches it.

**Test.** `TestValueThatHasLeftEveryHistoryStaysRetired` in `internal/peer`.

**Cost.** In a rotation without secondary keys, the new values work on the first nodes only once a majority has restarted.
