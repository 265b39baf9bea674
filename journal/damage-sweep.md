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
