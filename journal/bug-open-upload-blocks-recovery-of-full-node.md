# An open upload kept a full node from voting

Found by an independent model tester.

**How it showed.** A node with full body disks lacked one part of an unfinished upload, and never voted after a reboot. After a power
loss the whole cluster could stay down, so that no client could delete anything.

**Cause.** A recovering node takes a suspect mark for a record that its store refuses with `NoSpace`. For blobs the store looked only at
the data directory, and answered `BlobsMissing`. The copy then failed for lack of space, which `ApplyWithBlobs` discarded, so each
certifying pass retried and failed.

**Fix.** `Apply` answers `NoSpace` unless the missing blobs fit on the body disks, and `ApplyWithBlobs` does so too after a copy that lacked
space. A marked part that no majority holds is copied into the reserve, as an object is.

**Test.** `TestNodeVotesAfterARebootAlthoughABlobDoesNotFit/part_on_full_disks` in `test/interleaving`.

**Cost.** One `statfs` of each disk for a record with missing blobs.
