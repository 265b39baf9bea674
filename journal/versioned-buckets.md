# Versioned buckets and Object Lock

## Problem

`aws s3 rm --recursive` on the wrong prefix, a key that overwrites, and one lifecycle rule from a stolen root key each destroyed raw data for good.
The remedy must not slow down unversioned buckets, and must not store a tile twice. [versioning-model.md](versioning-model.md) has the protocol.

## Options

| Option | Verdict |
|---|---|
| A trash on each node | A node that missed a version lacks it, a failed write is kept, and a new disk empties it. A superseded write also gets its vote without being stored. |
| A replicated trash with an API of its own | It needs the same protocol, and no client speaks it. |
| All versions under the object's key space | Not built. A listing would step over every deleted key for ever. |
| **The current record as it was, and a history beside it** | Chosen. GETs and listings read nothing more. An overwrite or a batch of deletes takes one more round trip and sync. |

## Decisions

- **Bodies.** A history record shares a body in a body file. It copies one from the log, because compaction finds only one key for each body there.
- **Catch-up.** A pass goes from new to old, so it would apply a tombstone, free the body, and then fetch that body again as history. A member now asks for the history record first, and a fetch
  omits the bodies that the receiver may have. An empty disk pays a second request for those. In the test, 602 deleted objects and their return cost less than one body.
- **Time.** Versions are dated in milliseconds, each after its predecessor, because rclone names and merges them by time. A listing that overlaps a removal can show the removed version with a later time than its successor.
- **Undoing a delete** removes markers through the S3 API, in batches of 1,000. It copies nothing, keeps IDs and ETags, and needs no state on the nodes. The command takes "deleted since", not "as of":
  a time that is too early then restores more, whereas "as of" would also undo the acquisition's own writes. An overwrite is undone by `mc cp --rewind`.
- **Clocks.** Expiry compares with a median of a majority, which three fast clocks of seven can move. They removed noncurrent versions ten days early in a test on real processes.
  Locks and the removal of noncurrent versions use the lowest clock of a majority instead. The price is that one slow clock can delay them.
- **Locks are not imported.** A wrong `COMPLIANCE` date from a file could never be undone.

## What failed

- **A write reproposed its base for ever.** V2 builds only on a committed base. Beside a member that answered queries fast but stored nothing, each prepare found the base uncommitted again.
  The model has no notion of progress, and only the simulation showed it. A write now remembers the version under which it has committed its base.
- A listing that overlapped the enabling lacked the `null` version, and a GET then lacked its version ID. Both had read the bucket before the objects. An independent check on real processes found them.
- A node with a new disk refused PutBucketVersioning with 400, since it did not know the cluster version yet. That is now 503.
