# An independent check of the procedures and of access control

A model that wrote none of the code checked commit bee3ae8 as a user, on real processes. It found no loss, no wrong answer and no way around a right.
It found four faults in the advice of status, and five gaps in the manual.

## Method

A script took the `sh` blocks from [the manual](../docs/operations.md) and ran them on clusters of one, three and seven nodes. It gave each node its own prefix for the paths,
and replaced `systemctl` with signals; `apt`, `mount` and `chown` did nothing. A power cut was SIGKILL and the deletion of the witness, so no unsynced write was lost.
After each procedure it compared the listing and each object's bytes, ETag, metadata, content type and tags with a model, through every node of three and through one to three of seven.
There were 6 to 268 objects: empty, inline, in body files and multipart, with keys such as `2//x`, `3/../y` and `4/`. No load ran meanwhile.

Not run: real mounts, systemd, the package, full or hung disks, `storage.quarantine_directory`, the changelog's steps for HAProxy and `plenum dev`, and tokens over TLS or HTTP/2.

## Procedures

Each of these ended with the expected objects.

| Procedure | Variations |
|---|---|
| Backup, verify, export and import | `--replace`; a backup of 993034b |
| One node returns to its backup | From the current history, from before a reset, and from before the upgrade; only the data directory |
| The cluster returns to a backup | Twice from one backup; a backup of 993034b; empty peers; a single node; one or two nodes that start without joining; a mistyped ID |
| Quarantine | `--include`, `--to-bucket`, and its deletion while the node runs |
| Disks and hosts | An emptied body disk with `NEW-DISK`; a body disk retired on each node in turn; an empty data disk; a new peer address; `plenum recover` |
| Power loss on seven nodes | Seven resume in about 1 s, and six in 31 s. Five still refuse after 40 s, and serve after the vouch. So do four after a further reboot. |
| A damaged write | A PUT that only one node stored, with its body corrupted during a power cut, gets 500 until `--revert-damaged`. |
| Most disks are lost | One current, one empty and one restored disk; all empty |
| A mistaken vouch | Either side joins the other, and the import returns the other side's objects. |
| Upgrade from 993034b | Rolling; with a dead member that returns under each release; with a power cut in between |

### Advice of status

| State | What status said | Why that was wrong |
|---|---|---|
| After `history reset`, with the other nodes stopped | To start them | It did not name the join. Their majority then served the old history, and the next command asked the restored node to join that. |
| A power cut with one node upgraded, one not, and one dead | `plenum vouch` | That is refused until all running nodes are upgraded. |
| Several members are dead | To vouch "on one of them" | The last nodes that the sentence named were the dead ones. |
| A conflict that has lasted for minutes | Also to check the network | The network was sound. |

Commit c84b888 corrects all four. On 94c0993 each state was produced again, and the restores, the mistaken vouch and the power cut during an upgrade ended with the expected objects.
Some text still misleads. After a reset, the join is in the advice for the restored node, with no `Next command` line, and a node that has joined only asks to start the others.
If the old majority serves, status names both sides, but also tells the operator to check the restored node's network.

### Gaps in the manual, now filled

- A vouch during an upgrade finishes it, so the absent member must join. Until it does, `plenum wait` does not return.
- If a majority joins a minority, the cluster then needs `vouch --accept-loss`.
- Keeping only one node's quarantine after a restore loses the writes which that node had missed. This one comes from reading.
- A share outlives the deletion of its bucket, and reads a new bucket of that name.
- A public policy for `s3:GetObject` also reveals whether a directory is empty.

## Access control

Raw HTTP/1.1 requests went to the nodes and the gateway of a cluster of three.

| Attempt | Result |
|---|---|
| A share with `..`, encoded or doubled slashes, a backslash, double encoding, a sibling prefix or another bucket's host name | 404 within its prefix, or 403 |
| A share with a write, a listing, a subresource, `versionId`, `response-*` or available mode | 403 or 501 |
| An expired or revoked share | 403, also for an absent key and for a resume |
| A share's ID with its token or the token's hash as the secret | 403 |
| A search for two tokens in the data, the debug and audit logs, the status and the metrics | Absent, but for the case below |
| The gateway's headers, sent to a gateway | 501 |
| A resume token with another key, method, host or range, with a changed byte, or after an overwrite | 403 or 412 |
| A resume or handoff token of a revoked key, or a resume token of an expired one | 403 |
| A handoff token with another key, method or condition | 403 |
| A handoff token with another body, also beside the first attempt | One body takes effect, the same through all nodes. |
| A handoff token after an overwrite, a delete, a purge or a new bucket of that name | No effect; 200 for the first two, and 503 for the others |
| A release that is held for over 2 s past a revocation, for ten kinds of write | 403 or 503, and no effect |
| A false request age | It dates an object up to 15 minutes early, but not before the version that it replaces. |
| A listing with only `get` | 200 only for an empty directory within the key's prefix, with `max-keys=1` and no marker |

By design, a client that sends the gateway's header to a node can read the same bytes of the same version again after its presigned URL
has expired, as it could by keeping the response open.
The gateway logged the token of a failed request for the mistyped path `/share/TOKEN/`. Commit 313b80a redacts anything of that form; that fix was read, not run.

## Wrong guesses

- `plenum wait` seemed to return too early, because status still showed `Copy-back` with 10 records left. But a node that was killed at that moment passed `verify` without
  its retired disk. The progress line lags.
- A handoff token does not bind an unsigned body, so one version might have had two contents. In four tries, all nodes served the body that was released first.

## A second check, of db1d095

Another model that wrote none of the code followed the restore procedures again, this time with versions, delete markers and a legal hold among the objects.
Each host was a mount namespace with the manual's own paths, mounted disks, and a user `plenum` with another ID on each host. So the `sh` blocks ran as root with only their IDs, prefixes and times filled in,
and `mount` and `chown` had their effect. A script stood in for `systemctl`. Afterwards no file of a node belonged to root.

All of these ended with the expected bytes, ETags, metadata, tag counts and holds, through every node:

| Page | Procedures |
|---|---|
| Operations, seven nodes | Back up, export and import; one node and the whole cluster return to a backup; a backup from before a reset or an upgrade; a body disk, a data disk and a host; the quarantine; six, five and three nodes after a power loss; five lost disks; a mistaken vouch, ended by a reset and by joins; a dead member during an upgrade; `recover` |
| Backup, three nodes, a directory as the target | Deleted objects; a destroyed cluster; another history, after a reset and after an accepted loss |
| Versioning | `plenum undelete` |

Six nodes served 31 s after their start. `--revert-damaged` was left to `TestKeyWhoseFailedOverwriteWasOnADeadDiskIsReverted`.

Every running node named the same next command in each state that needs one, with two exceptions. A conflict without a voting majority has none, on purpose. The command for a dead member during an upgrade is only in the `Upgrade` line.
The manual had one gap: a cluster that has lost the follower's credential refuses it, so the follower cannot report another history until `backup init` has run again.

**Old data.** The real programs of cca5136, 342780c, 4560ac0 and 993034b each wrote 258 objects on three nodes, with overwrites, deletes and a multipart upload. One node was then killed, one stopped and one lost power.
The current program served all of them through each node, and `verify` passed. A recorded history of 27,865 operations with tiles had no violation across a rolling upgrade of seven nodes from 993034b, a kill and a power loss of all.
