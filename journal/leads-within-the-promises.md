# Leads that break no promise

The fault model lets a pause or a clock error delay or fail a request. A model developer checked the two leads in the table, and changed nothing then. The second [was fixed later](bug-wrong-clock-stays-in-pool.md).

| Lead | Finding | Why it stays |
|---|---|---|
| A long upload waits for one hung peer. | In a test cluster, with a paused node or a hung disk, it waited 0.1 s at its start, 5.1 s after 20 s, and 10 s after 2 minutes, which is the timeout of a chunk. It then succeeded without that peer. | A shorter wait drops members whose disks only pause, and each must then pull the whole blob. |
| A node with a wrong clock stays in the proxy's pool. | From the code, without a run: `/-/ready` ignores the clock, so a node that is over 15 minutes off stays in the pool and refuses signed requests. | The limit of 15 minutes is documented, and the error names the cause. A check against the peers' clocks would be a new way to lose every node. |

## A revoked key's refused writes are missing from the audit log

An independent model tester counted 343 such writes. A model developer repeated the run: 68 of 1,716 expected lines were missing, and all were 403s
of revoked keys. On three nodes, a revoked key's DELETE was in `objects.refused.log` of a node that had used the key. It was not logged by a node that
never had, or by the first after a restart. Each answered `InvalidAccessKeyId`.

A revocation replaces the key's record, with its secret, by a tombstone. A node without the key in memory cannot verify the signature, and the log
omits requests without a valid one. None of them has an effect. To log them, a node would have to keep revoked secrets, or trust the key's ID, which
every presigned URL shows: anyone could then displace the other refusals (see `bug-revoked-key-erases-audit-log.md`). The manual now names the case.

## One large PUT got its 503 only 4.0 s after a majority was paused

A model developer could not reproduce this single observation. On seven processes, four were stopped at a random time of a 40 MiB PUT, mostly near its commit. All 32 refusals
came after 0.93 to 1.55 s. The later ones include the 0.5 s for which the node holds the connection of a client that is still sending.
From the code, a node notices the loss only after it has received the next chunk, so a slow client sees it later. The test cluster cannot show the bound:
its paused nodes are never declared down, so an upload there waits for the 10 s of a chunk.

## A repeated change of the lifecycle rules starts its barriers at the first object

A model developer read the code, without a run. The manual promises that the old rules delete nothing after an acknowledged change, and sets no time limit.
A repeated change restarts only the batch that it had not finished, because each canceled batch loses its intent. The sweeper cancels the same intents
without a client's timeout. So a slow link delays the acknowledgment, but does not make it wrong.
