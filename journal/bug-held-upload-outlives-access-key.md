# An upload committed after its access key had expired

**Found by** an independent model tester, by reading; then run on three real nodes of commit 4560ac0.

**Symptom.** A PUT began with a key that had 3 s left, and sent its last byte after 5 s. It got 200, while a new request got 403.

**Cause.** `renew` read the key's record again, which shows a revocation, but did not compare the expiry time.

**Fix.** `renew` checks that too, for objects, parts and copies. The same run now gets 403.

**Tests.** `TestWriteIsRefusedIfItsAccessKeyExpiresDuringTheTransfer` in `internal/catalog`.

**Cost.** One reading of the clock in a PUT whose key expires; see [fix-costs.md](fix-costs.md).
