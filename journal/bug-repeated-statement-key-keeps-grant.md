# A stored policy with two Statement keys published what it denied

**Found by** an independent model tester.

**Symptom.** Release 0.2.0 accepted a policy whose first `Statement` denied a prefix and whose second allowed the bucket. After an upgrade, anyone could still read the prefix.

**Cause.** The [check of stored policies](bug-upgrade-keeps-misparsed-settings.md) searched for repeated names only within the last `Statement`.

**Fix.** A document that repeats `Statement` grants nothing. A repeated `Id` or `Version` changes no meaning, and stays in force.

**Tests.** `TestStoredPolicyWithARepeatedStatementKeyGrantsNothing` in `internal/catalog`.

**Cost.** Such a policy must be put again after the upgrade.
