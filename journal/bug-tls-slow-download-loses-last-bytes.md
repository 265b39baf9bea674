# A slow HTTPS download lost its last bytes

**Found by** an independent model tester. At 4 KiB/s, 4 or 5 of 60 downloads ended up to 16 KiB early.

**Cause.** The last piece stayed in fasthttp's buffer, whose flush had a fixed deadline of 20 s.

**Fix.** The sender watches the progress until that flush has ended.

**Alternatives.** fasthttp gives a body no writer that it could flush.

**Test.** `TestLastBytesOfAnEncryptedBodyHaveNoFixedDeadline` in `internal/s3/transport`.

**Cost.** One more timer reset for each such response. See [fix-costs.md](fix-costs.md).
