# A repeated Complete got 200 with other parts

**Found by** an independent model tester.

**Symptom.** After a Complete with part 1, one with part 2 got 200 if both parts had the same content. So did one that declared a wrong
size.

**Cause.** A closed upload was compared only by its ETag, which covers no part numbers.

**Fix.** It keeps a digest of the numbers, in a field that released nodes decode and ignore. The declared size and the object's
checksum are compared too. A mismatch gets `NoSuchUpload`.

**Tests.** `TestRepeatedCompletionMustDescribeTheSameObject` in `internal/catalog`.

**Cost.** 19 bytes for each closed upload, for an hour.
