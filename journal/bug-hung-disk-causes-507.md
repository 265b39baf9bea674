# A part got 507 beside one full disk and three hung ones

**Found by** an independent model tester.

**How it showed.** On seven nodes, UploadPart got 507 after 20 s, where a tile's PUT gets 503 after 10 s. The upload has to fail, so only its status was wrong.

**Cause.** `upload.dropFailedMember` keeps `ErrDiskFull` from any one member, and `describeFailure` reported it although the members that timed out may have space.

**Fix.** The upload reports `ErrNoQuorum` while the voters that have not refused it are a majority, much as `getItemResult` does.

**Test.** `TestUploadBesideOneFullAndThreeHungDisksIsNotReportedAsFull` fails without the fix.

**Cost.** None. Only an upload that has already failed runs the new code.
