# Export and verify ignored the mirror files

**Found by** an independent model tester.

**Symptom.** After a crash and a zeroed sector in the last frame, `plenum export` wrote the key's previous version and exited 0. `plenum verify` found no damage.

**Cause.** A read-only replay cannot restore a frame, and nothing else read the mirrors.

**Fix.** `CheckDirectory` reports a frame after the end of the replay that a start would restore. Both commands exit 1 and say to start the node. The export still has the previous version.

**Test.** `TestVerifyReportsACommitThatOnlyAMirrorHas`.

**Cost.** A frame that was really torn, but whose mirror is whole, is reported too: the disk does not tell the two apart.
