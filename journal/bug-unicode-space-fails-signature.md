# A Unicode space in Content-Disposition failed the signature

**Found by** an independent model tester.

**Symptom.** A boto3 PUT whose `Content-Disposition` had U+00A0 got `SignatureDoesNotMatch`.

**Cause.** botocore collapses Unicode spaces before it signs. The verifier ignored them [only in user metadata](bug-presigned-range-bypass.md), and inside a value only beside a tab or two spaces.

**Fix.** In user metadata and `Content-Disposition`, Unicode spaces are trimmed and inner ones kept, as the Go SDK signs them. After a mismatch
the inner ones are collapsed too. Other headers keep the strict rule, because such a space changes their meaning.

**Tests.** `TestUnicodeSpacesMayBeCollapsedOnlyInFreeText` in `internal/sigv4`.

**Cost.** A wrong signature is computed in six forms instead of three. A valid one has one more comparison for each header; see [fix-costs.md](fix-costs.md).
