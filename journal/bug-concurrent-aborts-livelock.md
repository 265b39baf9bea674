# Concurrent Aborts of one key denied each other

**Found by** an independent model tester.

**Symptom.** Of 48 parallel Aborts of one key's uploads, over 40 got 503 in a healthy cluster, and a GET of the key took 6 s.
An Abort also copied the key's object, of any size, to a node that lacked it and that a majority needed.

**Cause.** Since [the fix for duplicate Completes](bug-overlapping-complete-revives-deleted-object.md), each Abort had to win a Paxos round of its own on the object's key.

**Fix.** A Complete first stores a marker as part 0 of its upload. Releases since 0.2.0 list parts from 1, and delete the marker with the other parts.
An Abort that finds no marker, and then finds the upload still open, has no Complete to end, and does not access the object's key.

With a marker, the Abort learns the floor of a majority without a promise. Any committed version above that ends it, so one reproposal serves all
waiting Aborts. The key lock limits the prepares to one for each node.

A promise without a reproposal was rejected on paper: a later read would repropose the failed Complete. So an Abort after a failed Complete
still waits until a majority has the key's content, as a HEAD of the key does. A Complete through an earlier release stores no marker; see [its fix](bug-abort-after-upgrade.md).

**Tests.** `internal/catalog/concurrent_abort_test.go`.

**Cost.** The first Complete of an upload takes two more round trips and one sync, and an Abort after it two more round trips. Any other Abort saves a sync and a tombstone.
