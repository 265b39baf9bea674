# A key limited to a prefix could not use its directory

**Found by** an independent model tester.

**Symptom.** With a key for `rig-3/`, `rclone sync` to `tiles/rig-3` and `mc ls` of it failed with 403.

**Cause.** These clients send HEAD for `rig-3` to learn whether it is a file, and that name is outside the grant.

**Fix.** A denied HEAD of a directory name above one of the caller's prefixes gets 404, once the key and the bucket are confirmed. The
answer is the same if an object has that name, so it reveals nothing. GET still gets 403. Both commands then succeeded on three real
nodes.

**Tests.** `TestHeadOfAParentOfAGrantedPrefixIsNotFoundWhateverItHolds` in `internal/s3`.

**Cost.** One round trip for such a HEAD.
