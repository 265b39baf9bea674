# The loss of all disks was not reported although witnesses knew of it

**Found by** an independent model tester, on real processes.

**Symptom.** All seven disks were restored or emptied, and four hosts had rebooted. All 20 later objects got 404 under
"Healthy" and "Safe".

**Cause.** A witness described only its own disk. Three old disks are no majority, and the other four passed as intact or new.

**Fix.** The witness also holds the highest known checkpoint of every member. A node whose disk disagrees with its witness
merges them into its gossip, so one host that has not rebooted exposes every old disk.

**Not done.** Counting a new disk as lost whenever another is old. That misses restored disks.

**Test.** `TestOneWitnessRevealsTheLossOfAllDisks` in `test/interleaving`.

**Cost.** The witness file grows from 128 to 368 bytes. It has no further write for a client's request.
