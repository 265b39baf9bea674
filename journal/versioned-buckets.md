# Versioned buckets and Object Lock

## Problem

`aws s3 rm --recursive` on the wrong prefix, a key that overwrites, and one lifecycle rule from a stolen root key each destroyed raw data for good.
The remedy must not slow down unversioned buckets, and must not store a tile twice. [versioning-model.md](versioning-model.md) has the protocol.

## Options

| Option | Verdict |
|---|---|
| A trash on each node | A node that missed a version lacks it, a failed write is kept, and a new disk empties it. A superseded write also gets its vote without being stored. |
| A replicated trash with an API of its own | It needs the same protocol, and no client speaks it. |
| All versions under the object's key space | Not built. A listing would step over every deleted key for ever. |
| **The current record as it was, and a history beside it** | Chosen. GETs and listings read nothing more. An overwrite or a batch of deletes takes one more round trip and sync. |

## Decisions

- **Bodies.** A history record shares a body in a body file. It copies one from the log, because compaction finds only one key for each body there.
- **Catch-up.** A pass goes from new to old, so it would apply a tombstone, free the body, and then fetch that body again as history. A member now asks for the history record first, and a fetch
  omits the bodies that the receiver may have. An empty disk pays a second request for those. In the test, 602 deleted objects and their return cost less than one body.
- **Time.** Versions are dated in milliseconds, each after its predecessor, because rclone names and merges them by time.
- **Undoing a delete** removes markers through the S3 API, in batches of 1,000. It copies nothing, keeps IDs and ETags, and needs no state on the nodes. The command takes "deleted since", not "as of":
  a time that is too early then restores more, whereas "as of" would also undo the acquisition's own writes. An overwrite is undone by `mc cp --rewind`.
- **Clocks.** Expiry compares with a median of a majority, which three fast clocks of seven can move. They removed noncurrent versions ten days early in a test on real processes.
  Locks and the removal of noncurrent versions use the lowest clock of a majority instead. The price is that one slow clock can delay them.
- **Locks are imported only on request.** A wrong `COMPLIANCE` date from a file could never be undone.

## A write that overtakes its history record

`TestCatchUpKeepsTheContentOfVersionsThatMoved` failed in 7 of 384 runs on busy CPUs. The guess was a fenced apply in `pull`. A trace of every apply showed that the pull was innocent:
the delete's own request to the third member was still in flight when that member restarted. It delivered the tombstone without the history record, which had been refused a moment earlier.
The same happens without a restart, since a write waits only for a majority to store the history record, and a member serves requests concurrently. That member then drops the body, and anti-entropy fetches it again.

| Option | Verdict |
|---|---|
| Send the history record again with its successor | Not built. It misses reproposals, read repair and tombstone collection, and one traced failure was a reproposal. |
| Create the history record locally | The model's `archiveLocallyOnPull`, which revives a purged version |
| Share the replaced body again | Not built. A reclaim assumes that a dead range never gets a reference. |
| **Remember where the replaced body was, and copy it** | Chosen. The read is verified, so a reclaimed body only costs the fetch. It needs no pin and no new message, and at most 32,768 entries. |

The test then passed 384 of 384 runs. `TestDamagedVersionBlocksOverwritesUntilItIsRemoved`, whose third member lacked the history record in 13% of the runs, had this cause and a second one:
the history record, which has no body, overtook the *object's* write. That was left in 18 of 384 runs, and in none of 384 once the test waited between its writes. A member that never had the body gets it from anti-entropy, like any missed write.

## Slow clocks in a bare majority

A write was dated by the median of the four clocks that answered first. Three slow ones dated it ten days early, also with all seven nodes up, so a rule removed its predecessor at once and a default retention protected nothing.
If at most a minority of the clocks is wrong, every cover has a right one. So the true time is at most the lowest value that the clocks of a cover have not passed, and that is the best bound there is.
The heartbeats supply the clocks of the members that did not answer: with all up, the bound is the median of seven. In a bare majority it is the highest clock.

| Option | Verdict |
|---|---|
| Date the version with the bound | One fast clock beside three dead nodes would change `Last-Modified`, and with it the times of all later versions of the key. |
| Count from the version ID, whose logical clock follows the fastest member | That clock never goes back. One wrong year would stop expiry for a year. |
| **Keep the date, and store the distance to the bound** | Chosen. It takes no byte while the clocks agree within a second. |

A late expiry only costs space, but a `COMPLIANCE` lock that is years too long cannot be undone. Such a write is refused if the bound is over a day after both the lower bound and the serving node's clock.
What remains is a fast serving node in a bare majority, whose client signs with the same time. The nodes then see exactly what they see with one right clock beside three slow ones, where the long lock is the right one.
The `Expiration` of current objects still uses medians, so it tolerates one wrong clock and not three.

## Reads that overlap writes

A read takes the key's record first, and the history later. The checker had been loosened for two results of that.

- **A 404 without its marker.** One cause was a read that had lost its body twice, and then found a tombstone. The other was a PUT and a removal of the marker between the two reads. A 404 that depends on the history now reads the record again,
  and starts over if that has changed. That is a third round trip for a key whose tombstone is collected, and none for one that never existed or was just deleted.
- **Times out of order.** The listing had a removed version from the first read, and later versions from the second. Dropping the older entry by its time would hide a real version if any date were ever wrong.
  Omitting what is newer than the record fails for a key without one. So the page is read again, and a version that is out of order twice is listed.

The checker now requires descending times without exception. A 404 shows the absence of all versions above its marker, or of all if it names none.

## Cost

`scripts/bench/versioning.sh` with `OBJECT_COUNT=200000 DURATION=3s`, before the change to listings below. Seven nodes shared 24 cores and one disk of an otherwise idle AMD EPYC machine. Each cell has three alternating runs, in their order.

| | 993034b | Unversioned | Versioned |
|---|--:|--:|--:|
| GET/s of 4 KiB, in thousands | 197, 236, 186 | 208, 222, 222 | 204, 214, 221 |
| Listings/s | 3,411, 4,067, 3,831 | 3,644, 3,706, 3,931 | 3,272, 2,972, 3,099 |
| A page behind the deleted keys, in ms | 6.8, 5.4, 5.8 | 5.5, 7.1, 6.5 | 6.8, 7.5, 7.1 |
| The same once their tombstones are collected | 6.2, 5.0, 5.2 | 5.3, 6.9, 5.6 | 6.3, 6.3, 7.0 |
| PUT/s of new 64 KiB objects | 3,901, 3,950, 3,390 | 4,027, 4,149, 3,728 | 3,976, 3,751, 3,793 |
| Overwrites/s of 64 KiB | 3,647, 968, 953 | 1,027, 3,974, 3,369 | 953, 962, 993 |
| Batch deletes of 200,000 keys, in s | 1.8, 1.5, 1.6 | 1.5, 1.8, 1.4 | 3.4, 3.1, 2.9 |

- **Overwrites** ran at either about 1,000 or 3,500 a second, also at 993034b. They follow 7 GB of PUTs, so a limit of the disk is the likely cause; that was not examined, and no versioned run had the higher rate.
  With 20 KiB bodies and no PUTs before, on eight busy cores, three pairs had 0.60, 0.61 and 0.62 of the unversioned rate, at 1.6 times the CPU time.
- **Batch deletes** had 0.44, 0.58 and 0.48 of the rate. Each needs two synced commits in sequence instead of one (V1), and reads its bases. The profile is flat: on a peer, a third is Pebble's flushes and compactions, and a quarter the committer.
- **Listings** had 0.8 of the rate. Each member of the majority allocated a lineage for every entry, even for a digest. A scan now decodes into one lineage, and a page takes its copies from an arena. On three nodes that cut the extra
  CPU time of a page from 21%, 12% and 21% to 7%, 6% and 13%; on seven it is 6%, 11% and 11%. What is left is 33 more bytes in each entry.

### Undelete beside viewers

Three nodes on seven cores brought back 40,000 objects beside 2,000 GETs a second, whose p99 was 1.8 ms before. Each row is one run, and the disk was busy with other work.

| Keys in a batch | Limit, in keys/s | Seconds | GET p99, ms |
|--:|--:|--:|--:|
| 1,000 | None | 4.0 | 9.5 |
| 1,000 | 4,500 | 9.1 | 5.5 |
| 250 | None | 5.9 | 6.9 |
| 250 | 4,500 | 15.9 | 4.1 |
| 100 | 4,500 | 55.8 | 2.6 |

The scheduler does not pace the removals while CPUs are idle, but each batch is a burst on all nodes at once. Smaller batches did not keep the rate that five minutes for a million need, so the command keeps batches of 1,000 and paces itself at 4,000 keys a second.

## What failed

- **A write reproposed its base for ever.** V2 builds only on a committed base. Beside a member that answered queries fast but stored nothing, each prepare found the base uncommitted again.
  The model has no notion of progress, and only the simulation showed it. A write now remembers the version under which it has committed its base.
- A listing that overlapped the enabling lacked the `null` version, and a GET then lacked its version ID. Both had read the bucket before the objects. An independent check on real processes found them.
- A node with a new disk refused PutBucketVersioning with 400, since it did not know the cluster version yet. That is now 503.
- `plenum undelete` counted a key with a control character as restored. The SDK had replaced that character in its XML, and the delete of an unknown version succeeds. Such keys now get a request each.
- Three slow clocks in a bare majority dated a default retention in the past. Counting from the serving node's clock, if that was later, did not help when that one was slow too.
