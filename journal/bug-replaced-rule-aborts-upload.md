# A replaced lifecycle rule still aborted an upload

**Found by** a model developer, while fixing [the same race for objects](bug-replaced-rule-still-deletes.md).

**Symptom.** An upload accepted a part after a change of the rules was acknowledged, and then vanished under the old rules. The same
happened to one that `s3.upload_expiry` had expired, after a new rule had extended its life.

**Cause.** Nothing ordered the sweep's tombstone with the change.

**Fix.** The sweep commits an intent, reads the rules, and approves the intent if they are unchanged. A change lists the intents after its own commit, and
cancels them. `CommitFinal` decides between the two. Whoever finds an approved intent deletes the upload, so that happens before the acknowledgment.

**Tests.** `TestUploadThatSurvivesAChangeOfTheRulesStaysOpen`, whose cases with a held tombstone show the bug without the fix, and `TestUploadExpiresOnFullDisks`.

**Cost.** Three more small writes for each expired upload, one upload at a time. Like the expiry of objects, it stalls below the last space limit.
Nodes of an earlier release neither store nor cancel intents.

**Rejected.**

- *Rewrite the upload above the tombstone.* Its key has no promises, so that could reopen an upload that a client has seen end.
- *Execute every intent that a change finds.* One that was stored too late for an earlier change would abort its upload at the next.
