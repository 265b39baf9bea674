# A second Content-Type changed what a Version 2 URL had signed

**Found by** an independent model tester.

**Symptom.** Over HTTP/2, a PUT presigned for `image/png` stored `image/png,text/html`.

**Cause.** Version 2 signed the first value, and all values were stored. A second `Content-MD5` was ignored too.

**Fix.** Version 2 refuses a repeated `Content-Type`; Version 4 signs all values. Every request refuses a repeated `Content-MD5`.

**Tests.** `TestVersion2URLRefusesASecondContentType` in `internal/s3`.

**Cost.** None.
