# Independent checks of versions, backups, the byte path and hung disks

A model that wrote none of these features tested them on seven real processes, with a recorder and a checker that share no code with the product or with `test/history`.
The machine was heavily loaded, so these runs say little about latency.

The last check was of 01fa41b: 176,000 requests of three workloads under faults, through nodes and gateways, and two runs of the test of the byte path. No answer was wrong. [Later checks](power-loss-checks.md) added power losses.

## Versions

**Method.** About 30 clients write, delete, copy, complete, tag, list and remove versions of a few keys, which change every second. Meanwhile nodes are killed, paused, partitioned, wiped and restored, their clocks
are wrong by up to an hour, and two gateways are killed, paused, and lose a tenth of their nodes' responses to writes.

A key's history is no register, and a listing is no snapshot, so the checker does not search for an order. It requires of each version that one accepted write explains it, that it is shown from its first
appearance until a removal starts and never after one has ended, and that its position agrees with real time. Each of eight kinds of planted errors was detected in 20 of 20 keys.

**Found.** Both wrong answers were in reads that overlap PutBucketVersioning, which the model of the protocol had left out. They appeared only when each bucket lived for a fraction of a second. Both are fixed in 9eaefbd.

- ListObjectVersions omitted the `null` version, if the key was overwritten between the read of the bucket and that of the objects.
- A GET returned a versioned write without its ID, so it passed for the `null` version.

**Wrong guess.** The checker first ordered versions by `LastModified`, and reported three false violations. A version's time exceeds only those of the versions that still exist. So a listing that overlaps a removal
can show the removed version below a newer one with an earlier time. The IDs do give the order. The listing [no longer does that](versioned-buckets.md#reads-that-overlap-writes).

`mc undo`, `mc cp --rewind`, `rclone --s3-version-at` and boto3 each restored 150 deleted or overwritten files, with one node down for the accident and three others for the restore.
No earlier kind of key, public policy, share or presigned URL reached a noncurrent version.

**Object Lock** kept every locked version in two runs under those faults, and against tag changes, promotions, lifecycle rules, `mc rb --force` and three of seven clocks that were ten days fast.
With three clocks that were ten days slow and three other nodes down, a default retention was dated in the past, and protected nothing. One slow clock did no harm. Since 514f63a the serving node's clock counts too, which does not help if it is among the slow ones.

`plenum undelete` brought back 1,306 of 1,307 keys, and reported all. The other had a control character, which a DeleteObjects request cannot carry. Commit 514f63a fixed that.

## Backups

The manual led from a destroyed cluster to a reader of a new one, and from a mass delete to the restored prefix, with MinIO as the target. Headers, tags, checksums, part sizes and ETags were equal.
Fourteen kinds of damage to the target gave no wrong byte, and each loss was reported.

## The byte path

Clients left responses unread for up to 14 s, while their tiles were overwritten, punched, evicted and corrupted on ext4 and XFS. No byte was wrong in seven runs of about 18,000 bodies.

**The first version of that test proved nothing about vmsplice.** A build that does not discard the pages of an evicted tile passed it, because each node collected its garbage only ten times. With `GOGC=3` that build sent eight wrong bodies.

## Hung disks and index rebuilds

With one of six body disks frozen, or with its device stopped, a node caught up, restarted, and served as part of a bare majority. Beside the stopped device it took 11 s to stop and 22 s to vote again.

Two GETs in one run timed out on *healthy* nodes, at the instant of the hang. Their queries had found a write in flight on the hung node alone, and the write-back asked no other.
`TestReadDoesNotWaitForTheStalledFirstHolderOfACompletedWrite` reproduces that, also for a frozen node, and 21fbe35 fixed it.

After the loss of an index with 300,000 objects, nodes served after 0.8 to 2.3 s, with all seven on three contended cores. No answer was wrong, also when a rebuild was interrupted.

## A catch-up on saturated CPUs

`scripts/bench/saturation.sh`, with three nodes on four idle cores, in three alternating runs. No request failed.

| During the catch-up | 993034b | 9eaefbd |
|---|---|---|
| Clients saturate: GET p99, ms | 19, 19, 15 | 21, 17, 18 |
| Loss of GET rate | 13%, 6%, 22% | 29%, 21%, 29% |
| Thousand records copied in 8 s | 634, 631, 252 | 636, 639, 640 |
| Other programs saturate: GET p99, ms | 34, 31, 26 | 59, 49, 61 |
| The same before the catch-up | 28, 27, 25 | 20, 27, 37 |
| Thousand records copied in 8 s | 81, 73, 52 | 605, 653, 621 |

Beside other programs, the new scheduler copied about nine times as fast and doubled the p99. Commit 1c1d6a7 responds to that, and was not measured here.
