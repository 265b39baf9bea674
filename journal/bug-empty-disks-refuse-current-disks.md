# Emptied nodes followed a discarded backup, and refused the current disks

**Found by** an independent model tester, on real processes. It came with [the handshake's refusal](bug-slow-clocks-let-discarded-history-win.md).

**Symptom.** After a power loss, one node was restored from a discarded history, three were empty, and the three current ones started last. No node voted, and the status
advised erasing a disk while it named the current nodes.

**Cause.** The empty disks copied the forks of the restored one, and then defended that history as if it were their own.

**Fix.** An empty disk accepts a history once more of its peers have that one. Its gossip then shows the restored disk that it is discarded.
The message says that either disk can be the discarded one, and names the procedure in `docs/operations.md`. A tie still needs that procedure.

**Tests.** In `test/interleaving`, `TestEmptyDisksAcceptTheCurrentHistoryAfterAPowerLoss` failed without the fix. `TestEmptyDiskBesideCurrentDisksRefusesADiscardedHistory`
checks that the refusal remains with slow clocks, and `TestErasingARestoredMajorityEndsTheRefusal` follows the procedure.

**Cost.** After a restore with slow clocks, an empty disk relays the discarded history if it has reached more disks from that history than current ones.
Before, it did so only if it reached one of them first.
