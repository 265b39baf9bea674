# Concurrent TensorStore writers lose chunks (open)

**Found by** an independent model tester.

**Symptom.** With TensorStore 0.1.82 on its defaults, one writer sets the last chunk of a shard to the fill value while another stores
a different chunk. Both succeed, and about two thirds of the second writer's chunks read back as the fill value. The manual said that no setting was needed.

**Cause.** To remove an empty shard, TensorStore sends a HEAD with `If-Match`, and then a DELETE without a condition. The other writer's
conditional PUT lands between them. Each answer is correct.

**Why the server cannot prevent it.** That DELETE is identical to one that is meant to remove whatever the key holds, and an acknowledged DELETE must
remove every earlier write. Carrying the HEAD's condition over to it would break that promise for any client that checks an object and then deletes it.
Nothing links the two requests either: the client's pool and the proxy can send them over different connections and to different nodes.

**Mitigation.** The manual's recipe sets `store_data_equal_to_fill_value`, with which TensorStore stores the chunk by a conditional PUT. It costs the space of such chunks.

**Tests.** A reverse proxy holds the erasure until the other write is acknowledged. `TestTensorStoreWithTheManualsSettingKeepsAChunkBesideAnErasure`
runs the manual's snippet. `TestTensorStoreWithDefaultsKeepsAChunkBesideAnErasure` is the expected failure.
