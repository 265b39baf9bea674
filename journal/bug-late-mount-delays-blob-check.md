# Blobs of a disk whose mount outlasted the start stayed lost for another minute

**Found by** an independent model tester.

**How it showed.** With a `syncfs` of 23 s at a start, GETs of that disk's large objects failed until 80 s.

**Cause.** Only a mount by the periodic disk check started the blob check.

**Fix.** The end of a mount that the start has stopped waiting for starts it too. That costs nothing.

**Test.** `TestMountThatOutlastsTheStartTriggersTheBlobCheck` in `internal/store`.
