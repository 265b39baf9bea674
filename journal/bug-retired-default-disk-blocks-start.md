# A node did not start without a retired disk at `data/bodies`

**Found by** an independent model tester, who removed that dead disk from `storage.body_directories` as the manual says. No release had this bug.

**Cause.** The [record of that mount](bug-unmounted-default-directory-takes-writes.md) was checked also when the directory took no bodies.

**Fix.** It is checked only if the directory is listed, or none is.

**Test.** `TestNodeStartsWithoutARetiredDiskAtTheDefaultBodyDirectory` in `internal/node`.

**Cost.** None.
