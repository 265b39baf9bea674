# One peer with a hung disk slowed a copy-back to 30 records a second

**Found by** an independent model tester. After a reboot with a replaced body disk, about 4,000 of 6,000 records were still lost after a minute.

**Cause and fix** are those of [the recovery from a backup](bug-hung-peer-blocks-recovery-from-backup.md): each page's survey waited for every peer. A slow peer may
have the only intact copy, so keys that a cover cannot decide are surveyed again with all peers.

**Tests:** `TestHungPeerDoesNotDelayDamageRepair`. `TestDamageIsRepairedFromSlowPeerWithOnlyIntactCopy` guards the second survey.

**Cost:** that second survey, only for undecided keys beside a slow peer.
