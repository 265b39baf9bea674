# A part gets 507 beside one full disk and three hung ones (open)

**Found by** an independent model tester.

**How it shows.** On seven nodes, UploadPart gets 507 after 20 s, where a tile's PUT gets 503 after 10 s. The upload has to fail, so only its status is wrong.

**Cause.** `upload.dropFailedMember` keeps `ErrDiskFull` from any one member, and `describeFailure` reports it although the members that timed out may have space.

**Why it is open.** No fix has been tried. The upload could apply the rule of `getItemResult`.

**Test.** `TestUploadBesideOneFullAndThreeHungDisksIsNotReportedAsFull` is expected to fail.
