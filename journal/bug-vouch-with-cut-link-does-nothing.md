# A vouch reported success although a cut link kept the cluster down

**Found by** an independent model tester, on real processes.

**Symptom.** After a power loss, two of seven nodes were dead, and two of the others could not reach each other.
`plenum vouch` succeeded, but only three nodes voted.

**Cause.** A member stored an assertion that it could not use, because it could not reach one of the named members. The command
took 30 unchanged rounds for a long copy.

**Fix.** A recovering member refuses such an assertion. If no majority votes after 30 such rounds, the command fails, names both
members, and says to reconnect them or to vouch on one of them.

**Not done.** Leaving one of the two out automatically. The operator has asserted only that all reachable disks together hold
every write.

**Test.** `TestVouchFailsIfACutLinkPreventsRecovery` in `internal/repair`.

**Cost.** None.
