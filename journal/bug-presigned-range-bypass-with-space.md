# A space disabled a signed Range

**Found by** an independent model tester.

**Symptom.** Over HTTP/2, a space before the signed `Range` of a presigned URL gave the whole object. Tabs in a signed `If-Unmodified-Since` disabled it on both protocols.

**Cause.** A signature ignores that whitespace, but it made the value invalid, and HTTP ignores an invalid range or date.

**Fix.** HTTP/2 trims header values, as HTTP/1.1 does. A tab in a date counts as a space.

**Tests.** `TestWhitespaceThatASignatureIgnoresDisablesNoHeader` in `internal/s3`.

**Cost.** A trim of each HTTP/2 header value; see [fix-costs.md](fix-costs.md).
