# A planned restart truncated a scan download

**Found by** an independent model tester. After SIGTERM, a download ended at 72,152,751 of 134,217,728 bytes.

**Cause.** The drain aborted every request after `s3.drain_timeout`.

**Fix.** The timeout starts again if a transfer has advanced within it, up to 30 times in all. A store that must be reopened does not wait
for that.

**Alternatives.** A longer fixed timeout would make a hung request delay every stop, and existing files name the old value. No bound at all
would let any client prevent a restart.

**Test.** `TestDrainWaitsForADownloadThatAdvances` and `TestDrainWaitsForASlowScanBehindTheProxy` in `test/clients`, and
`TestDrainEndsWithoutProgressOrAtItsBound` in `internal/s3`.

**Cost.** A stop can take 15 minutes, during which the node votes. A longer transfer is still cut off. So can one below about 50 KB/s
through a proxy, whose progress the node sees only in steps of 1.4 MB.
