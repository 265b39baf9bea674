# `plenum dev` waited forever for nodes that had exited

**Found by** an independent model tester. The nodes exited at their start, and the command printed "Waiting for" every 10 s.

**Cause.** An exit was only reported, which is right for a node that is killed later. The node stayed among those awaited.

**Fix.** An exit before the cluster is ready stops the other nodes, and the command fails with the last line of that node's log. Nothing
else was tried.

**Test.** `TestDevFailsIfANodeExitsAtStart` in `test/cluster`.

**Cost.** To run the rest of a cluster in which one node cannot start, use `plenum serve` for each.
