# Chunk framing was stored as content

**Found by** an independent model tester.

**Symptom.** A PUT with `Content-Encoding: aws-chunked` and the payload mode `UNSIGNED-PAYLOAD` got 200, and its object contained the
framing.

**Cause.** Only the payload mode selected decoding, while the encoding was dropped from the stored header regardless.

**Fix.** Outside a streaming mode, a body gets 400 if `x-amz-decoded-content-length` differs from its length, or, without that header,
if it is declared `aws-chunked` and is not empty.

**Tests.** `TestChunkFramingOutsideAStreamingModeIsRefused` in `internal/s3`.

**Cost.** Two scans of the headers of a PUT; see [fix-costs.md](fix-costs.md).
