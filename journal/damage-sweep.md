# The damage sweep

## Problem

In release 0.2.0, one flipped bit in Pebble's manifest brought deleted objects back, and an old copy of a body disk
counted as a vote. The cluster tests damaged the manifest in every 64 bytes, which Pebble always detects.

## Decision

`test/damage` enumerates about 97,000 cases of file damage and 56,000 failed calls. Each starts from a snapshot of three
nodes and runs in virtual time, for about 0.15 s of CPU. That is hours for all, so CI runs one case of each class.
Uniformly random offsets were not tried: most bytes are content, and the dangerous ones are a few headers.

Writes go directly to each store, so the model knows which versions the damaged node has acknowledged. Quorum reads alone
would let the intact peer hide most wrong votes.

## Wrong guesses

- The first version passed every flipped manifest bit although the fault was not fixed. Writing the purged keys later,
  and recovering before the further writes, did not suffice. Every history had compacted its index after the manifest's
  first record, so a shortened manifest named missing tables. One history now keeps those tables.
- A lasting `ENOSPC` or `ENOMEM` looked like a hang. The store waits for those by design, so a lasting fault now ends.
- A quorum read may repeat a write under a higher version. The model compares the version of the original write.

## Findings

- Creating a directory ignored a failed `stat`. A rebuild then reported a missing index instead of the errno.
- So did the removal of a directory with a corrupt inode, if renaming it failed too.
- Without a proof of the index, 6 flipped manifest bits brought purged keys back on a voter.
- Without the floor for body file numbers, 12 cases with an older body disk failed. Without the blob check at a mount, 7 did.
- The two safeguards that act only until the first background check after a start are invisible to the sweep.

## The first long runs

The one case of each class that CI runs had passed. Larger samples, on 8 vCPUs, found one fault in the store and one in the sweep.

| Commit and flags | Cases | Result |
|---|--:|---|
| a195e92, `-cases 20` | 5,110 | Four cases spun until the timeout |
| With the pause below, `-cases 20` | 5,110 | All pass, in 3 minutes |
| The same, `-cases 60 -seed 2` | 13,785 | Two fail, through the checkpoint below |
| With that corrected, `-cases 100 -seed 3` | 21,835 | All pass |
| The same, `-seed 2`: every truncation of a segment of the closed store, with a rebuild | 2,994 | All pass |
| 75cc1c6, `-cases 20` | 5,130 | All pass |

- **A compaction that could not open or read a table** was started again at once, over a million times in two minutes. Only
  corruption that Pebble itself detects had a pause. An `EIO` also started no rebuild until a lookup read the same block.
  All errors of a table's reads now pause, and damage requests the rebuild. Pebble's callbacks for a failed compaction hold its
  mutex, so the pause is in the file system, where it also delays a failing lookup by 0.1 s.
- **The model took a convergence for a checkpoint.** If the nodes agreed already, it returned before repair had made one, and then
  required a node with a truncated log and no index to know that it had lost those writes. It now makes the checkpoint, and
  keeps the requirement. Before that, 55 of the 458 truncations of one segment failed.

The controls of `scripts/check-safeguards.sh` at a195e92. With the safeguard, each of these cases passes. At 75cc1c6 the
script counted 6, 15 and 8 failures.

| Removed | Cases | Failures |
|---|--:|--:|
| `index-checks` | 240 to 246 | 6 |
| `old-body-disk-file-number` | 128 | 15 |
| `old-body-disk-blobs-at-mount` | 128 | 9 |

## A truncated file that the start does not check

A start checks the sizes of the newest 64 body files, so the records of an older truncated file are votes until the background
check reaches it. That changes no answer. Such a vote names the right version, and it cannot be told from a vote just before
the truncation, which the protocol must tolerate anyway: a read of the content fails its checksum, marks the record, and goes to a
peer. It is no old copy either, since a copy can lack the ends of only its newest files.

As an experiment, both size checks of body files were removed, and the sweep allowed a read to be the first to find the damage, as
it does for a flipped bit. All 1,144 sampled truncations then passed. Without that allowance 11 of 40 failed, so the checks were off.
