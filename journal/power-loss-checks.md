# Independent checks with power losses, and of changes of the members

A kill keeps the page cache, so no earlier check on real processes showed that a node syncs what it acknowledges. A model that wrote no product code therefore gave each node its own ext4 or XFS file system on a loop device.
A *power loss* stops the process, shuts that file system down without flushing its log, kills the process, mounts the file system again, and deletes the witness. Writes that reached the device stay, so no disk's cache is modelled.
The machine was heavily loaded, so these runs say nothing about latency.

`test/fault/cmd/record` sent the load through gateways. At the end it read every key and version through every node, tried to remove each locked version, and read each key again with all nodes cut off from each other. `plenum verify` then checked each disk.

**Controls.** A build without the log's `fsync` gave 2,089 violations after one power loss of all nodes. When only four nodes of that build lost power, they stopped and reported a possible loss by themselves.
`record plant` adds twelve kinds of errors to a history, and the check reported each.

## Results

No run had a violation.

| Commit | Nodes | Faults | Operations |
|---|---|---|--:|
| cd7384f, db1d095, e26f999 | 7 | Power losses of one, three, four and seven nodes, partitions, pauses, emptied disks, kills of nodes and gateways | 137,000 |
| 413e446 | 7 | Also three lagging nodes before a power loss of all, and an unseen rollback of one holder | 98,000 |
| db1d095, e85f8d6 | 3 | Power losses during bulk copies, an expiry and its collection, with up to 600,000 objects. A node that had just voted lost power, and its disk had to hold every object. | 32,000 |
| Before 959ffb6, and b322f2c | 2 to 6 | Random additions and removals, also two at once and of dead members, with a fault during or after each. The gateways kept listing removed nodes. | 125,000 |
| 1595240 | 3 to 8 | None: growth to seven, the replacement of all first members, and a reduction to five. Beside it, none of 90,278 GETs and PUTs at 300 a second failed. | 75,000 |

**The last check** was of ab8f7f6, through two gateways. Seven nodes had 27 faults of all the kinds above, and 90,014 operations with versions, locks and tiles. A second run had 23,177 operations beside changes of the members and faults.
Neither had a violation, and all 36 errors that were planted in the first were reported. The [earlier checker](independent-checks.md), which shares no code with this one and also skews clocks, found none in 38,259 requests for versions and locks, and in 71,590 others. A first run of the latter was cut off by the tester's timeout: for at least 20 s one node still had 17 more tombstones than its peers.

After faults, the last tombstones were purged 50 to 60 s after the load had ended. In the last run a wait of 60 s timed out, and the status that followed showed none on the one node that was noted. Without faults that took 13 s.

## Changes of the members, step by step

On [hosts with the manual's paths](procedures-and-access-check.md#a-second-check-of-db1d095), these ended with the expected objects: nine bad arguments; an emptied node and an old backup, each with its first file;
the old disks of removed members; a name that is used again; a new address; `history reset --without`; a follower and an open upload across the changes; expiry afterwards; and a reduction to one node that began with the only holder of some bodies.
After the removal of a dead member, the tombstones fell to zero.

**Found: 404 for existing tiles after one emptied disk.** A cluster began with one node and grew to three. That node then started with an empty disk while its peers could not dial it for 8 s, as on a new host with another address.
Its file named no other member, so it formed a new cluster, and the gateway answered 829 GETs with 404. The fault model listed the case, but the node can tell if its file does. Since 7b4caf9 the first addition marks that file,
and the same run had no wrong answer. A saved copy of the file from before that addition still has the fault.

**Wrong guesses.** An added node seemed to get a data directory that the packaged service cannot write, but `member add` resets the paths only for a loopback address or the same host.
A node seemed to hang for a minute after an interrupted copy. The times fit an eighth of the scheduler's floors, which applies on saturated CPUs.
