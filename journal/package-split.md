# Splitting quorum and repair

A design review by a model counted 114 methods on `quorum.Coordinator`, for registers, content, peer health and clocks, and 87 on `repair.Repairer`.
Versioning, backup and membership would each have added to both. One step without a change of behavior made three packages.

| Package | Why the boundary is there |
|---|---|
| `members` | Every round needs to know who votes and who is fast, and nothing else of its coordinator. A poll copies the configuration at its start, and waits for a predicate on a set of members. A change of members can then replace "four of seven" by a joint majority without touching the rounds. |
| `content` | Choosing a disk for a range does not depend on how the version was decided. It takes a `Handle`, the part of a read's result that says where the copies are. |
| `pull` | Finding and copying missing records does not depend on what the copy proves. It writes to a `Target`, so a backup can use it too. |

`Target` has more than the store's methods. A pull onto a full disk must ask whether a majority holds a record, which needs the peers' fences and so belongs to
recovery. Moving that survey into `pull` would have moved the gossip with it, so the target answers the question instead.

`quorum` keeps forwarding methods and aliases for bodies and errors, so that `catalog` still depends on one package. Counts of a majority remain where
the number itself is used: in medians of clocks, in the choice of the closest pages of a listing, in the evidence of a lost write, and in messages.
