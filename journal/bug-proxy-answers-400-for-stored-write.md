# The proxy answered 400 to a write that took effect

**Found by** an independent model tester. Of 200 PUTs that were followed by a half-close, 77 got 400 and were stored.

**Cause.** With `abortonclose`, HAProxy reports a close as 400, also after it has forwarded the request.

**Fix.** The proxy changes its own 400 to 503, which leaves the outcome open.

**Alternatives.** Nothing else was tried.

**Test.** `TestProxyDoesNotCallAForwardedWriteInvalid` in `test/clients`.

**Cost.** A request in whose body the proxy finds a framing error can get 503 too.
