# A CreateBucket that got 409 created the bucket

**Found by** an independent model tester.

**Symptom.** Outside `us-east-1`, a CreateBucket that overlapped a DeleteBucket got 409 in about a fifth of the races although it had
created a new bucket.

**Cause.** The status came from a separate HeadBucket before the creation.

**Fix.** `CreateBucketIfAbsent` reports whether its own conditional write created the bucket, and the status follows that.

**Tests.** `TestCreateBucketThatIsRefusedCreatesNothing` in `internal/s3`.

**Cost.** None; it saves a round trip.
