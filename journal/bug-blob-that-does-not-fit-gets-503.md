# An upload that filled the body disks got 503

Found by an independent model tester.

**How it showed.** An upload above 8 MiB took the body disks into their reserve, and got "no majority" instead of 507. Clients sent it again and again.

**Cause.** A disk that stopped taking a blob always answered `ErrGone`, which asks the sender to start again on another disk.

**Fix.** That answer needs another disk with more space than the blob has used so far; otherwise it is `ErrDiskFull`. The partial file is
deleted at once, so smaller objects can use its space.

**Test.** `TestUploadThatFitsOnNoBodyDiskIsRefusedForLackOfSpace` in `test/interleaving`.

**Cost.** None.
