# The audit log omitted refused overwrites

**Found by** an independent model tester.

**Symptom.** A PUT or copy onto an existing object left no line if it got 403 or 412.

**Cause.** Only the commit marked a request as an overwrite.

**Fix.** Each signed PUT, copy and Complete with 403, 409 or 412 is logged, whatever its key holds. A denied write never reads its key.

**Tests.** `TestAuditLogHasDeletesOverwritesAndSettings` and `TestRefusedRequestsDoNotDisplaceADeleteFromTheAuditLog` in `internal/s3`.

**Cost.** One line for each such refusal.
