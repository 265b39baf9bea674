# The manual's rolling restart did not wait for a copy-back

**Found by** an independent model tester, who retired one body disk on each of seven nodes with the manual's loop. It ended within a second on each node.
Afterwards a third of the objects got 500, and erasing the retired disks would have lost them. Status said of each copy-back that it finishes by itself.

**Cause.** The loop listed the conditions to wait for, and lacked `copying_back`, `disk_failed` and `data_disk_missing`. It also ignored "Do not restart a voting node".
The advice for a copy-back did not consider whether a source exists.

**Fix.** The loop lists the conditions that it accepts, and prints any other. It accepts those that a rolling restart causes or cures, such as
`configuration_differs`, `link_down` and `disk_full`. Unreachable nodes, damage and stalls stop it only if another node cannot stop beside them.
If a majority may lack data, the advice for a copy-back is to bring back the absent nodes and disks. `scripts/failover.sh` keeps its shorter wait, since it measures restarts of a temporary cluster.

**Tests.** `TestRollingRestartWaitsForTheCopyBackOfARetiredDisk` runs the loop on processes, and `TestRollingRestartLoopEndsOnlyIfAnotherNodeMayStop` on 17 statuses.
`TestCopyBackFinishesByItselfOnlyIfEachBodyHasASource` checks the advice. All fail without the fix. The tester's script passes once it runs the new loop in place of its copy of the old one.
In upgrades of seven nodes from 342780c and from 4560ac0 under light load, the loop took at most 2 s for a node.

**Cost.** The loop does not end in a cluster of one or two nodes, or until a possible data loss is acknowledged.
