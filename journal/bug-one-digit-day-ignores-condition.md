# A date condition with a one-digit day was ignored

**Found by** an independent model tester, by reading; then run on three real nodes of commit 4560ac0.

**Symptom.** `If-Unmodified-Since: Wed, 1 Jan 2020 00:00:00 GMT` got 200 for a newer object, and 412 with `01`.

**Cause.** HTTP requires two digits, and an invalid date is ignored. RFC 1123 allows one.

**Fix.** `parseHTTPDate` accepts one digit, and also the zone `UTC` and a numeric offset. The same run now gets 412 for both.

**Tests.** `TestDateConditionsAcceptCommonVariantsOfTheFormat` in `internal/s3`.

**Cost.** None.
