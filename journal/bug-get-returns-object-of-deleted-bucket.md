# A read returned an object of a deleted bucket

**Found by** an independent model tester.

**Symptom.** A DeleteBucket got 204, and an overlapping quorum GET then returned the object of a PUT that later failed. Tests in
virtual time showed the same for a listing, for a 412, and for a GET that wrote nothing back.

**Cause.** The bucket's state was older than the object's commit. That happened in four ways: the write-back followed the query; a
listing read the bucket first; different majorities reported the bucket and the object; or one member looked up the bucket before the
object. The last is the remainder in [bucket-generations.md](bucket-generations.md). It was found by reading.

**Fix.** A read may report an object only if one majority held it before any newer version of the active bucket (`AreHeldTogether`).
One of those members then shows it to the listing of every DeleteBucket. Members look up buckets after objects, and a write-back
carries the bucket as its guard, as a PUT does. In every other case, and after each listing that is not empty, the catalog reads the
bucket again and cancels any mark.

Reading the bucket again after every write-back was tried first. It failed `TestReadsOfABusyKeyStayFastWhileAMinorityIsSilent`, with a
p98 of 5.17 ms against its limit of 5 ms, so the guard replaced it.

**Tests.** `internal/catalog/deleted_bucket_test.go`. `TestListingShowsNoPutThatLostToADeleteBucket` replaces a test that required the
listing to show the object. `TestQueryLooksUpACachedBucketAfterAnUncachedObject` in `internal/store` and `TestReadLooksUpACachedBucketAfterAnUncachedObject`
in `internal/quorum` fail without the order of the lookups.

**Cost.** One more round trip for each page of a listing, and for a contended read or 412. A query makes two passes over its keys; see
[fix-costs.md](fix-costs.md).
