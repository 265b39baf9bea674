# Two leads that break no promise

The fault model lets a pause or a clock error delay or fail a request. A model developer checked both leads, and changed nothing.

| Lead | Finding | Why it stays |
|---|---|---|
| A long upload waits for one hung peer. | In a test cluster, with a paused node or a hung disk, it waited 0.1 s at its start, 5.1 s after 20 s, and 10 s after 2 minutes, which is the timeout of a chunk. It then succeeded without that peer. | A shorter wait drops members whose disks only pause, and each must then pull the whole blob. |
| A node with a wrong clock stays in the proxy's pool. | From the code, without a run: `/-/ready` ignores the clock, so a node that is over 15 minutes off stays in the pool and refuses signed requests. | The limit of 15 minutes is documented, and the error names the cause. A check against the peers' clocks would be a new way to lose every node. |
