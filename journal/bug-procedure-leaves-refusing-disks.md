# Valid backups kept the forks of a discarded one, and refused the current disks

**Found by** an independent model tester. It came with [the handshake's refusal](bug-slow-clocks-let-discarded-history-win.md).

**How it showed.** After a restore of the cluster, four of seven disks died. One node was restored from the discarded history, and three from valid backups. The procedure for disks from different histories emptied
only the first. If the three current nodes started last, nothing voted, and the vouch was refused (2 of 2 runs). Nothing was lost.

**Cause.** The valid backups had merged the discarded forks, and the emptied node copied those from them. The procedure overlooked those disks.

**Fix.** The procedure now also restores each valid backup again whose node has not voted since its restore. Such a disk has acknowledged nothing that its backup lacks.
Emptying it instead could delete last copies. The code is unchanged: the stored gossip does not show which forks a disk has only merged.

**Test.** `TestProcedureEndsTheRefusalAfterValidBackupsMergedDiscardedForks` in `test/interleaving` follows the procedure. With the earlier steps it failed in 10 of 10 runs.
The tester's script passes with the new step, and still fails without it.

**Cost.** Those backups are copied twice.
