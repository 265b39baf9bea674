# DeleteObjects got 503 behind a burst of PUTs

**Found by** an independent model tester. While PUTs of 4 MiB filled a link of 1 Gbit/s, half of the DeleteObjects with 16 keys got "no majority", and none with 15.

**Cause.** A query with many keys avoids the lane of tile queries, and so can wait behind 64 MiB of bodies. It still had that lane's timeout of 1.5 s.

**Fix.** It has the 10 s of other calls on its lane. From 1.5 s on it ends as soon as the heartbeats show no majority, so silent peers still cause a refusal within 2 s.
The lane of client reads was no alternative: lookups of 1,000 keys would occupy its 32 handlers.

**Test.** `TestWriteToManyKeysWaitsBehindBodiesUnlessPeersAreSilent` in `internal/quorum`.

**Cost.** If the disks of a majority hang while their nodes answer heartbeats, such a request fails after 10 s instead of 1.5 s.
