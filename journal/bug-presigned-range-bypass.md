# A presigned Range gave the whole object

**Found by** an independent model tester.

**Symptom.** The holder of a URL that signed `Range` got the whole object by adding `If-Range`, or by putting U+00A0 before the range.

**Cause.** `If-Range` needed no signature. The signature ignored Unicode spaces, while the handler read the raw value and ignored a
range that it could not parse.

**Fix.** A URL that signs `Range` refuses an unsigned `If-Range`. Signatures of both versions ignore only ASCII spaces and tabs, which
also protects `x-amz-copy-source`. User metadata keeps the wider rule, so that uploads which worked still do.

**Tests.** `TestPresignedRangeGivesOnlyThatRange` in `internal/s3`.

**Cost.** A prefix comparison for each signed header; see [fix-costs.md](fix-costs.md).
