# A revoked key erased the audit log

**Found by** an independent model tester.

**Symptom.** 11,000 refused DELETEs with a bucket name of 15,000 bytes rotated all of `objects.log` away in 25 s.

**Cause.** Refusals shared the files of real deletes, names were not truncated, and JSON's escaping of `&` multiplied their size by
six.

**Fix.** Requests that got 4xx, or never ran, go to `objects.refused.log`, which has its own queue and an eighth of the space. Names
are cut to their limits, and HTML characters are not escaped. A rate limit was rejected: it only delays the erasure.

**Tests.** `TestRefusedRequestsDoNotDisplaceADeleteFromTheAuditLog` in `internal/s3`.

**Cost.** `objects.log` has six eighths of `audit.max_size` instead of seven. A program that wants refusals must read the new file,
which the manual's `objects*.log` matches. Refusals can still displace other refusals.
