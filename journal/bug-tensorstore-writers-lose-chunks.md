# Concurrent TensorStore writers lost chunks

**Found by** an independent model tester.

**Symptom.** With TensorStore 0.1.82 on its defaults, one writer sets the last chunk of a shard to the fill value while another stores
a different chunk. Both succeed, and about two thirds of the second writer's chunks read back as the fill value. The manual said that no setting was needed.

**Cause.** To remove an empty shard, TensorStore sends a HEAD with `If-Match`, and then a DELETE without a condition. The other writer's
conditional PUT lands between them. Each answer is correct.

**Fix.** The server cannot apply the HEAD's condition, because an acknowledged DELETE must remove every earlier write. But it can refuse the DELETE, and TensorStore
repeats the HEAD before each retry. So a DELETE with TensorStore's `User-Agent` is a conditional write that gets 503 if the object's version is from the last 5 s
(`Catalog.DeleteUnlessRecent`). The age comes from samples of the logical clock, so neither a wrong wall clock nor a pause of the node makes a write look old.

| Option | Result |
|---|---|
| A plain delete after a check of the age | Not built. It misses a PUT that is between its prepare and its commit. |
| Remember each HEAD on its node | Not built. The proxy sends the HEAD and the DELETE to different nodes. |
| Store each HEAD on a majority | Not built. TensorStore sends the same HEAD before each conditional PUT, so a read would become a write for all of its writers. |
| Answer 404, after which TensorStore reads again without a delay | Not built. It takes 404 for success if the delete has no condition. |

**Tests.** A reverse proxy holds the erasure until the other write is acknowledged. `TestTensorStoreWithDefaultsKeepsAChunkBesideAnErasure` fails without the fix.
`internal/catalog/guarded_delete_test.go` has wrong clocks, concurrent writes and damage. The tester's script lost 0 of 300 chunks, against 197 before.
It needed a longer timeout for that, because it runs its 300 races in sequence: they take 216 s instead of 7 s, and its limit is 100 s.
Its replacement is `TestTensorStoreWithDefaultsKeepsAllChunksIn300RacesWithErasures`, whose retries overlap. It lost 232 chunks without the fix.

**Cost.** TensorStore waits 1 s or more after each refusal. Deleting an object that it has just written takes three retries, about 7 to 10 s.
Each of its deletes prepares. Other clients, GETs and PUTs are unchanged. One writer on its defaults meets that cost too. These are single runs on three local nodes with two cores:

| Seconds | 4560ac0 | With the fix |
|---|--:|--:|
| Write the fill value to 500 absent chunks | 0.49 | 0.22 |
| Erase 500 chunks that are 7 s old | 0.13 | 0.24 |
| Erase 500 new chunks, or open their array with `delete_existing` | 0.15 | 9.65 |
| Write a chunk and erase it, five times in sequence | 0.05 | 42.35 |

**Mitigation of the rest.** The manual's recipe sets `store_data_equal_to_fill_value`, with which TensorStore stores the chunk by a conditional PUT. It costs the space of such chunks.
`TestTensorStoreWithTheManualsSettingKeepsAChunkBesideAnErasure` runs that snippet.

**A delayed DELETE.** One that arrived over 5 s after the other write still removed it. The argument for leaving that was that no rule excludes every delay:
take a second run, in which the erasers die after their HEADs, and another TensorStore process later deletes the key without a condition. The nodes receive the same requests.

That was wrong for a delay in a proxy or the network, because the requests differ in `x-amz-date`. So a DELETE is now also refused if the object was committed after that time, or up to 5 s before.
A retry has a new signature. A client whose clock is behind waits that much longer, and one whose clock is ahead keeps only the first guard.
`TestTensorStoreWithDefaultsKeepsAChunkBesideADelayedErasure`, which holds the DELETE for 10 s, was an expected failure, and now passes.

**What no store can tell.** The argument holds for a delay before the signature, as when the client is suspended or the HEAD's response is late. The two runs are then equal in every byte.
Nodes must let the second one's delete succeed after some number of attempts, and that many erasers can each be delayed in the first. The fault model lists this case.
