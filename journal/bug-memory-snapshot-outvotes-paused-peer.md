# A resumed memory snapshot outvotes a paused peer

**Found by** an independent model tester, on real processes. **Open.**

**Symptom.** Of three nodes, C was down while A and B took writes. B was returned to an earlier memory snapshot while A was
paused, and C started. B and C answered 404 for 20 acknowledged objects, and accepted `If-None-Match: *` on one.

**Cause.** The snapshot includes the witness, and only A knew B's later checkpoint.

**Why there is no fix within the cluster.** In a second run B is merely paused, no client writes, and A dies. B and C have
the same memory, disks and messages in both runs. They are a healthy majority in the second and must serve, so they serve in
the first.

| Option | Result |
|---|---|
| Stop voting after a gap in the clock | Catches the tester's `SIGSTOP`, but a guest's clocks can resume where the snapshot left them. Every long pause beside a dead minority would need an operator |
| Stop voting when all connections have broken | Misses a snapshot of a host whose node was stopped, and makes every healed partition a reboot |
| Watch the hypervisor's generation ID | It differs between the runs, but exists only on some hypervisors, and no test on one machine can change it. Not built |

The manual now requires `plenum recover` after every resumed snapshot. That is a mitigation.

**Test.** `TestRollbackThatNoReachablePeerHasSeenHidesNoWrite` in `test/interleaving` is the expected failure.
