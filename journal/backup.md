# A continuous backup

## Problem

The only backup stopped a node and copied all of its 60 TB, and a restore needed seven machines before the first read. `rclone sync` lists every key on both sides,
about three hours a night for 180 million. A backup was needed whose cost follows the change, that a stolen root key cannot delete, and that can return one prefix to a moment.

## Finding the changes

| Option | Verdict |
|---|---|
| A cursor in the version index | Wrong. A write is stamped before it commits, and a repair can commit it days later, below the cursor (`TestLateCommitOfAnOldVersionReachesTheBackup`). |
| A feed of each node's commits | Exact and cheap, but a restart or an overflow needs a comparison anyway. That is two mechanisms, one of them on the path of each PUT. Not built. |
| The certifying pass of recovery, with proofs of a majority and a drop pass | The first design. Not built, for the reasons below. |
| **Digests of snapshots, and then a quorum read of each key that differs** | Built |

The first design reused `pull`. Reading it against the lab's load showed three problems. None was measured.

- **A certifying pass ascends, and overwrites outrun it.** It may accept a range only on a reply that follows all lower ones. Each overwrite of an old tile during the pass
  leaves a difference in an old range, which costs a descent of about five round trips, one after the other. At 1,000 overwrites a second it never catches up.
  With a snapshot, order does not matter. The follower goes from new to old, each new version removes its predecessor from the old range, and the old ranges are then equal without a descent.
- **A record from one donor needs a proof,** an epoch check against purges, and a fallback to a quorum read. A quorum read alone gives all of that, for under 15 µs of the nodes' CPU.
  It also makes the guarantee easy to state and to test: for each key, a checkpoint equals a linearizable read during its pass.
- **Its cursor delayed tombstone collection** by up to a day, so a dead follower cost the cluster space. A purge follows a commit on all members, so any snapshot that is opened after it
  lacks the deleted record. One comparison in the other direction finds those, and the clock floor tells them from what a lagging voter has yet to copy.

Trying to break the new design gave these rules. `scripts/check-safeguards.sh` has a patch for most.

| Race | Rule |
|---|---|
| A voter has lost an acknowledged write and holds only a suspect mark, which no digest covers. The first design missed this too. | A snapshot also lists its marks. |
| The only holder in the cover purges a tombstone between two snapshots. | The snapshot in which absence counts is opened last. |
| One key is damaged on all nodes, so its read fails forever. | The node bisects the batch, and the checkpoint names that key. Failing the pass would stop the backup of everything. |
| A body is overwritten between the read of its record and its copy, again and again. | The node returns the newer record with its body, as for a GET. |
| In a versioned bucket the read returns B, which replaced A after the snapshots. A was acknowledged, and is in neither. | A second comparison fetches the missing predecessors. |
| That comparison first took all history records. A checkpoint from before a mass delete then had its markers. | It only adds versions below the stored one. |
| A wrong clock expires every checkpoint. | No pass runs while the follower and the cluster differ by 15 minutes. |
| A directory target is not mounted, and a new backup starts on the root disk. | A follower whose index knows a log refuses an empty target. |

**A restored or new cluster** would look like a mass delete. Each checkpoint stores the history ID, the forks and the members' checkpoints, and the follower applies the members' own
conflict rule. The first design then started a new *timeline*. One log suffices, since old checkpoints stay restorable anyway. The operator names the last checkpoint to go on, so a forgotten
setting accepts no second change. After a raw restore of all disks, a rollback of under a second or two can pass unnoticed; it then appears as deletes.

## The credential

An identity derived from the peer secret would break at each rotation, and a port of its own needs configuration. The credential is an access key without rights, so `key list`, `key revoke`, the audit log
and the quorum check of each request exist already. Both sides derive TLS keys from its secret, and the peer port hands such a connection to a separate service before the members' handshake.
That service has its own ten methods, so there is no list of allowed peer methods to keep correct, and it reads only listed key spaces.

## The target

- **Raw records, not JSON.** A restore runs the catalog's own decoders, so versions and later attributes need no second schema. The price is that only Plenum reads a backup; `--to-dir` gives plain files.
- **Packs of 32 MiB, not 256.** A pack is held in memory so that one PUT with a checksum stores it. Eight in flight are 256 MiB, and 60 TB are two million files.
- **Two copies of all metadata.** A lost log segment takes the names of its objects with it, and would spoil every checkpoint up to the next manifest. The copy costs about 0.3% for tiles of 16 KB.
- **Expiry decides from the target alone.** Counting each pack's live bytes in the follower's index was the alternative, and a wrong count would delete data. A manifest lists the packs that it uses, and no later entry refers to another older one.
- **A sparse or lost pack is replaced from the cluster,** by marking its keys as pending. Rewriting it from the target would need a second copy path, and could not heal.

The simulation found one bug. An expiry that was interrupted among its concurrent deletes could leave segment 1, so that expired checkpoints were listed and then called damaged. That segment now goes first.

## Restoring versions

S3 can only append versions. A key without any gets the whole chain, and a second run recognizes its own prefix by ETags. In the original bucket the same state can be a client's deliberate removal,
and the version IDs tell the two apart. If the newest version is damaged, the restore adds a delete marker, so that no viewer takes an older tile for the current one.

## Failures that showed late

- **`verify` passed a target without some of its copies.** It read the marker before it began to check copies, and it excused a missing copy of the last segment forever, because a follower
  may be about to write it. It now waits 5 s for the last segment's and manifest's copies, and then reports them like any other.
- **An outage of an S3 target showed after 35 s,** when the client had made its twelve attempts. Fewer attempts would make each short outage repeat up to 2 GiB of a first copy. So the client
  keeps them, and passes each failed one to the log and the cluster's status. A target that accepts a request and never answers still shows only as lag, until the request's timeout.

## Speed

[Performance](../docs/performance.md#backup) has the final figures.

### 18 million objects

One run of `backup_lag.sh` at cd7384f, with three memory-backed nodes and eight packs at a time. The first pass took 327 s: 180 s to list the keys, and 100 s to read their records.
It left an index of 1,707 MiB and a manifest of 645 MiB.

| Objects | Resident MiB of the first pass | Traffic of a pass after 30 changes |
|--:|---|--:|
| 0.1 million | 505 | 39 to 44 KiB |
| 4 million | 795 | 47 KiB |
| 18 million | Highest in each tenth of the time: 175, 247, 340, 344, 378, 559, 976, 589, 602, 504 | 38 to 40 KiB |

The seventh tenth copied the only real tiles, which fill the packs' buffers. While the backup went from 8 to 18 million objects, the memory fell. A manifest still needs a table of
all packs, computed at about 150 bytes each, or 300 MB for 60 TB.

**The latencies of that run are void.** The host withheld 805 s of CPU time, and the GET p99 without a follower ranged from 2 to 68 ms. The lag stayed below 6.9 s even so.

### Rates

The first figures were 37 and 63% of a bare copy for a backup of tiles, and 58 and 29% for a restore to files. Steps of about a second explain part of that. These are ten shared vCPUs and one disk, with 4,000 tiles or 25,000 objects of 16 KiB:

| Change | Before | After |
|---|---|---|
| Packs go to a directory with `O_DIRECT`. The page cache took 60% of the follower's profile. | 1.94, 1.94, 1.77 s, and 5.1 to 5.5 s of CPU | 1.65, 1.47, 1.45 s, and 1.8 to 2.1 |
| A restore reads packs with `O_DIRECT`, and starts each file's writeback at once. The disk used to read, and only then write. Not measured apart. | 1.31, 1.29, 1.65 s | 1.11, 1.19, 1.33 s |
| A node reads neighboring bodies of its log with one request. The earlier figure is from a busier hour. | 222 MB/s | 336 and 455 |
| A restore uploads 256 small objects at a time instead of 64. | 4.2 s | 3.1 s |
| Its uploads reuse goroutines. | Growing stacks took 19% of the profile | Not timed alone |

On an idle machine of 32 vCPUs, in MB/s of 9,000 tiles:

| Variant | A directory | MinIO |
|---|---|---|
| A bare write of the packs from memory | 2,691 | 1,232 |
| A bare read of them | 2,506 | 2,357 |
| Backup, 8 packs at a time | 1,225, 1,155 | 766, 649 |
| **Backup, 16 packs** | 1,277 | 867 |
| A bare copy of the files from memory | 1,719 | 1,500 |
| **Restore to files, 8 windows of 4 MiB ahead** | 1,674, 1,618 | 1,526, 1,439 |
| With 32 of 4 MiB, 8 of 16 MiB, and 6 of 32 MiB | 1,491, 1,461, 1,366 | 1,385, 1,484, 1,315 |

**Wrong guess: a restore needs a deeper prefetch.** It only got slower. **A backup to a directory is limited by the one disk,** from which the nodes also read. At the two bare rates in turn, that disk copies 1,298 MB/s.

With all of that, at 413e446, in MB/s. Each row is one run.

| Objects, target | Backup / bare / rclone | To files / bare | To a cluster / `plenum bench` / rclone |
|---|---|---|---|
| 12,000 tiles, a directory, the nodes in memory | 1,964 / 2,975 / 1,273 | 953 / 2,123 | 1,097 / 1,176 / 1,011 |
| 9,000 tiles, a directory | 542 / 2,566 / 1,100 | 1,552 / 1,736 | 606 / 694 / 433 |
| 9,000 tiles, MinIO | 371 / 372 / 380 | 1,534 / 1,673 | Stopped at the run's time limit |
| 30,000 of 16 KiB, a directory | 511 / 2,316 / 131 | 389 / 359 | 178 / 154 / 90 |
| 30,000 of 16 KiB, MinIO | 433 / 856 / 24 | 381 / 386 | 187 / 147 / 69 |

The 542, 371 and 372 are a third to half of the same steps in the table before, and the 953 is little more than half. The host withheld no CPU time. A stall of the virtual disk is a guess, and was not verified.
**The remaining gap** is a backup to a directory, at 66% with the disk to itself. Each of the 16 streams reads, copies and writes in turn, and a node reads the bodies of a request one at a time.
`plenum bench` and rclone have 64 requests in flight, and a restore of small objects 256.

### Viewers

A tenth of the lab's load, in periods of 9 or 10 s, on three memory-backed nodes with 20,000 objects. The follower writes to a disk. The figures are the GET p99 in ms.

| Machine | No follower | **As built** | One pack at a time for three quarters of each interval |
|---|---|---|---|
| 32 idle vCPUs, 8 for the follower | 1.50, 1.54, 1.47 | 1.76, 1.50, 1.47 | 1.82, 1.47, 1.63 |
| 10 vCPUs, 2 for the follower, eight packs | 1.12, 1.02, 1.31 | 1.15, 1.12, 1.31 | 0.88, 1.31, 1.34 |

**Wrong guess: the burst of each pass delays viewers.** Pacing gained nothing, and was removed (its code is in ce39ea1).

| Tried, with 300,000 objects on a busy machine | Result |
|---|---|
| One iterator for the lookups of a batch in the follower's index | Kept. The follower's CPU time for each object fell from about 35 to 25 µs, of which compaction is 40%. |
| No lookup of separately stored tags for each restored object | Kept. It cost 24 µs for each. |
| Pebble's row format instead of its columnar one | No gain. Reverted. |
