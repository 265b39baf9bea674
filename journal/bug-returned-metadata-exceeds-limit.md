# Returned metadata could not be stored again

**Found by** an independent model tester.

**Symptom.** `aws s3 mv` of a scan with 1,600 bytes of non-ASCII metadata got `MetadataTooLarge`.

**Cause.** Such values are returned in RFC 2047, and the limit counted that longer form.

**Fix.** The limit counts the decoded length. The value is stored as sent, so every client reads back what it wrote.
A second tester found that 250 short values still exceeded the 8 KiB of stored headers, so that limit does not count their encoding either.

**Tests.** `TestReturnedMetadataCanBeStoredAgain` and `TestManyReturnedMetadataEntriesCanBeStoredAgain` in `internal/s3`.

**Cost.** A search for `=?` in each metadata value; see [fix-costs.md](fix-costs.md).
