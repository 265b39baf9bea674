# Refusing a retired root key or admin token

## Problem

Both live in each node's file. After a rotation, a host that was replaced from the saved files accepted the old ones, and
nothing reported it.

## Options

| Option | Verdict |
|---|---|
| Refuse to connect when settings differ | A rolling change would split the cluster. |
| Store the credentials as replicated records | Needs a new rotation procedure, and a way back in when they are lost. |
| Accept a value only if no majority has another | The first three nodes of a rotation would accept neither the old key nor the new one. |
| **The same, and remember which values the cluster has used** | Chosen. |

The first node of a rotation and a node with an old file look alike: one member differs from the rest. History separates
them. Each node keeps keyed hashes of the values that its peers confirmed, in `SETTINGS` in its data directory. A value
that is in no member's history is new, and the members that still have its predecessor count as agreeing. An empty disk
has no predecessor, so the majority decides. Losing the file therefore only delays a new value.

A value that no history held any more looked new too. So [the exception for new values was later removed](bug-forgotten-root-key-counts-as-new.md),
and the history now only decides between two halves of an even cluster.

## Nodes that are cut off

A first design counted each member's last known value. That lets a node which missed a rotation reconnect to three
rotated members, form a majority with them, and accept the old key on the outdated word of the other three. Counting only
connected members would refuse the root key's available-mode reads on every cut-off node. So a disconnected member's
agreement counts only while no connected member disagrees.

A confirmation is not kept across a restart, because a node that was down during a rotation is the case to catch.
