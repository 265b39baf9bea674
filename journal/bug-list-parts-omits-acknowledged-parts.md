# ListParts omitted acknowledged parts

**Found by** an independent model tester.

**Symptom.** A ListParts that overlapped a Complete got 200 with no parts.

**Cause.** It read the upload first and listed the parts afterwards, by when the Complete had deleted them.

**Fix.** It reads the upload again after the listing. Parts are deleted only once their upload has closed, so an open upload proves the
listing complete.

**Tests.** `TestListPartsThatOverlapsACompletionOmitsNoPart` in `internal/catalog`.

**Cost.** One more round trip for each page.
