# Available mode needs a grant

## The problem

A node without a majority cannot know of a revocation. Any caller could ask for available mode, so a revoked key, or an
anonymous client of a bucket that was no longer public, kept reading from such a node for as long as it was cut off.

## Who may ask

A time limit on stale authorization would end the reads for which the mode exists, in exactly the long outage that needs
them. So an administrator accepts the risk for one key or one public bucket, and other callers get AccessDenied. They get
it also while a majority is up, so that a viewer's missing grant shows before the outage.

| Form for a public bucket | Verdict |
|---|---|
| A bucket tag or a command of its own | One more record for each anonymous GET, which can outlive the policy |
| A policy `Condition` | In S3 a condition narrows a grant, and this widens one |
| **The policy action `plenum:ReadAvailable`** | Chosen: one bit beside the other grants, set with `put-bucket-policy` |

A key has `--allow-available`. A default of available mode implies it, so existing keys of that kind keep working. A key
without it falls back to the bucket's policy, since its holder could send the same request unsigned.

## Reads and listings

One bit could not say whether the action was granted on the bucket or on its objects, so a grant for listings also let
an isolated node serve objects. Two new bits would fix only new policies, and rewriting a stored policy could race with
its removal. The catalog instead parses the stored document, once for each version, when a request needs the grant.

## A revocation that a node has seen

A node could refuse a key on the word of its peers, and accept it a moment later from its own disk: read repair waits
250 ms and is dropped when its queue is full. The same held for a removed policy and a deleted bucket.

The catalog now keeps the newest version that it has seen of each bucket, key and policy record. On a new version it
stores the record on the local disk before it answers. A possibly stale answer uses the newest of the reply, that memory
and the local disk, which counts even while it does not vote. Memory alone would not survive a restart, and the disk alone
would not cover a failed write; `TestNodeNeverForgetsARevocationThatItHasSeen` has a case for each.

Memory never overrides an absent record. A remembered policy may have been deleted and its tombstone purged, so the
highest version alone would grant access again.
