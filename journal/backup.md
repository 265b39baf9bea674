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

## Speed

[Performance](../docs/performance.md#backup) has the figures. Each is a single run.

- **A pass costs what has changed.** Thirty changes transferred 45 KiB among 1 million objects, on an earlier build, and 47 KiB among 4 million.
- **Flat memory has not been shown.** The first pass peaked at 509 MiB with 1 million objects and smaller caches, and at 795 MiB with 4 million. The table of packs, which a manifest needs, grows with their count. The planned run with 18 million objects was not made.
- **A first backup misses the rate of a bare copy,** with 11 to 28% of it at 16 KiB and 37 to 63% for tiles. The bare copy reads from memory, and the nodes from a cold disk.
  The likely cause, not verified, is that `Fetch` reads small bodies one at a time in each of eight streams. Try to merge adjacent reads first.
- **A restore to a cluster is limited by its PUTs.** It has 63 to 88% of the rate of `plenum bench`, which at 16 KiB is itself only about twice that of rclone.
- **A restore of tiles from MinIO to files** has 29% of a bare copy. A deeper prefetch has not been tried.

| Tried, with 300,000 objects on a busy machine | Result |
|---|---|
| One iterator for the lookups of a batch in the follower's index | Kept. The follower's CPU time for each object fell from about 35 to 25 µs, of which compaction is 40%. |
| No lookup of separately stored tags for each restored object | Kept. It cost 24 µs for each. |
| Pebble's row format instead of its columnar one | No gain. Reverted. |
