# The cost of listings

## The problem

A listing stepped over tombstones at 1.2 to 3 s per million, and they accumulate while a node is down. Through a node that had
missed 300,000 deletes, an empty answer took 12.5 s and 1.3 GB: its page ended after 1,000 live keys, and each step fetched 20,000
tombstones from every peer again. Pages also carried each object's parts, so 250 listings of scans took 8 GiB.

## Tombstones

A tombstone may leave the pages only once it is committed. Otherwise a listing can miss an object that a later read returns.

- **A second key space for committed tombstones.** Each lookup of an absent key reads both, each tombstone costs another logged
  change, and the move leaves Pebble's deletion markers in the listed range. Not built.
- **Pebble's block property filters** skip blocks in one level, and so expose the older values below. Not built.
- **Gaps** (kept): key ranges in memory that hold only committed tombstones. A member verifies a run of up to 8,192 with one digest
  from each of a majority. The price is that listings pay for new tombstones for about a second. Runs below 32 are still
  stepped over.

A write splits its gap, and each half gets half of the estimated count. The first version also removed uncommitted keys by splitting,
once a second, until the estimate fell below the minimum and the gap was lost. Gaps are now cut around them from the start.

No seed failed when uncommitted tombstones were hidden, out of 40. It needs an object on a bare majority, its tombstone on one of
those, and two particular partitions. With that episode, 5 of 12 seeds fail.

### Gaps across a restart

Gaps were first only in memory, so each start visited every tombstone's key and verified it again. Rebuilding them only when a
listing finds a long run needs no storage, but that listing pays for all 40 million. They are now stored in the index (2a13459). Each
index write carries the gaps that have changed, so the stored ones are true for the stored entries, and a replay splits them like
any commit. One more key has the range of versions that has not been searched, which is all that a start visits. `plenum verify`
checks that no gap covers anything but tombstones, so each power loss test does too.

A gap used to end with its last tombstone. The search that followed then read the purge's deletion markers, and forced a flush and
a compaction every few seconds. Gaps now outlast the purge, and empty neighbors join. A wrong guess was that this alone keeps a
listing off the markers: a seek from before the gap still crossed all 40,000 in a test, until each step got the next gap as its limit.

## Members that are behind

Gaps alone leave a quorum read for each key that a member has missed. With eight or more disputed keys, a step now asks all members
and drops those that differ most. `TestListingCostFollowsTheResultWhateverAMinorityHasMissed` has 40,000 tombstones, one member down
and two behind. A listing through any member takes at most one page from each, and no read. It fails without either change.

`scripts/bench/expiry.sh` with 100,000 tombstones, at a load average of 120, median of 21 pages of 1,000 keys, in one run:

| Through | Without tombstones | Over them |
|---|--:|--:|
| A current node, one node down | 9.2 ms | 8.1 ms |
| The returning node | 8.5 ms | 19.7 ms |

The returning node read its own outdated page, received the whole page from each peer, merged them, and asked the rest. A member
whose page loses to a majority is now asked last for 30 s, and one peer's page takes the place of the local one, so that the
others send only a digest (1ae45af). The first listing in each 30 s still takes two rounds. Seven nodes on one 8-vCPU VM, 200,000
tombstones, one run each:

| Through | Without tombstones, before and after | Over them, before | After |
|---|--:|--:|--:|
| A current node, one node down | 6.9 and 6.5 ms | 6.4 ms | 6.3 ms |
| The returning node | 6.2 and 6.5 ms | 20.0 ms | 9.0 ms |

## Parts

Moving the part list into a blob of its own would change reference counting and the format of old objects. The index instead stores an
entry with more than eight blobs twice, abridged for listings and whole. Reads keep whole ones in a cache of 32 MiB, parts are decoded on
demand, and a range read pins only its own blobs.

| Bytes allocated on three nodes | 10 parts | 10,000 parts |
|---|--:|--:|
| Listing of 8 objects | 26,056 | 26,104 |
| HEAD | 6,808 | 6,152 |
| Range read | 9,064 | 8,392 |

Three costs still follow the part count: a node's first read of an object decodes its record, a range read adds up the sizes of the earlier
blobs, and a read by `partNumber` decodes the earlier parts.
