# A suspended lifecycle rule aborted uploads

**Found by** an independent model tester.

**Symptom.** A [suspended rule](bug-upgrade-keeps-misparsed-settings.md) was returned as `Disabled`, but aborted the uploads of the whole bucket.

**Cause.** The suspension covered only the rule's `Expiration`.

**Fix.** The rule applies to uploads only if it keeps them at least as long as `s3.upload_expiry`. Dropping it always was rejected:
the upgrade would then abort the uploads that the rule had kept.

**Tests.** `TestSuspendedRuleShortensTheLifetimeOfNoUpload` in `internal/catalog`.

**Cost.** Unfinished uploads stay for `s3.upload_expiry` until the rules are put again.
