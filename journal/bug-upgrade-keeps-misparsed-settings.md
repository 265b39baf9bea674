# Settings that 0.2.0 misread kept their wrong meaning

**Found by** an independent model tester.

**Symptom.** After an upgrade, a rule sent as `<Filter Prefix="scratch/"/>` expired the whole bucket, and a policy with
`"s3:prefix": null` let anyone list it. The parsers refused both documents by then, but stored settings were not examined.

**Cause.** 0.2.0 stored the rule with the empty prefix, and the policy with a grant for the whole bucket.

**Fix.**

- A policy keeps its text. Each node parses that once for each version, and leaves out each statement with a `null` or a repeated name
  outside its `Sid`. The other statements stay in force, so viewers keep reading.
- A rule keeps no text, and the misread one equals an intended rule for the whole bucket. New rule records therefore have a marker,
  and without it a rule with the empty prefix expires no objects. The marker is a body of one byte, which released nodes replicate and ignore; they would
  fail to decode a new flag. The status reports the rule. It is returned as `Disabled`, because `mc ilm rule add` writes back what it has read.

A warning alone was rejected: the first pass starts within seconds of the upgrade.

**Tests.** `internal/catalog/earlier_settings_test.go`.

**Cost.** Intended rules for a whole bucket must be put again after the upgrade. A node that is not yet upgraded still acts on the old meaning.
An anonymous request has one more map lookup; see [fix-costs.md](fix-costs.md).
