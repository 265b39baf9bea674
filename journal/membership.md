# Changing the members

[Architecture](../docs/architecture.md#changing-members) has the rules. Commit f5c8a80 has the model, 5824572 the membership in the gossip, and 959ffb6 the commands.

## The problem

The members were fixed at `plenum init`. A cluster could not grow, and one dead node stopped tombstone collection for good, at 115 million tombstones a day under the lab's load.
A change must keep conditional writes linearizable, span no purge, pass no fork, and fail no request.

## Options

A first design predated [histories and forks](histories.md). These are the points at which the built one differs. The alternatives were rejected by reasoning or in the model, and none was measured.

| Question | Rejected | Chosen |
|---|---|---|
| Where is the membership stored? | Beside the gossip, with its own hash chain. A discarded backup can have the higher number, so it would need every rule for conflicts again. | In the gossip, where those rules apply. Its successor is a record that a conditional write creates once. |
| What does a replica do with a request of an earlier membership? | Refuse it, and return the new one. Each step then fails the rounds in flight, and every message needs the number. | It answers, and its reply says where it counts. A step voids only the rounds of the membership before the previous one. An unchanged cluster sends no further byte. |
| Who drives a change? | The command. A second operator or a killed command then needs rules of its own. | A command records a goal, and any voter steps toward it. An abort is another goal. |
| How many voters change at once? | Any number, in one joint membership | One. Each transfer copies almost nothing, so several steps cost only seconds. |
| Is the joint membership needed for one voter? | No, as in Raft. But there is no log to order the steps: a value on two of three nodes is on no majority of five two steps later. | Yes, with a transfer of records and promises |
| Does a member stop voting for its transfer? | Yes, as an ordinary recovery. They would have to take turns, and a bare majority could not change at all. | No. Only one that has missed the transfer recovers. |
| Does collection ignore a new member? | Yes. It then needs a drop pass of its own, and collection a pause. | No. It is an ordinary stale disk that recovers. The price is that an added node that never starts holds up collection, which the status says. |
| Are indexes reused? | Only when none is unused. That path would rarely run. | The lowest vacant one, always. A removal raises its lowest incarnation by 1,000, so reuse equals a disk replacement. |

It has about 2,000 lines of product code.

## Wrong guesses

- **The model's first search was too weak.** It passed, but so did most mutations, because a lost write was overwritten before anyone read it. It now reads through every node after each step.
- **A learner could not miss a purge,** since it takes part in collection. It can: a purge that was confirmed before the addition may arrive after the learner has copied the value from a slow member. Each such epoch now makes its disk stale again.
- **A node needs to know only its stored members.** It stores a membership only with the rest of a peer's gossip, which can need a quorum of members that it does not know yet. It therefore dials those of the latest membership that a peer has shown.
- **The rule for a missed transfer looked essential.** With one voter at a time it matters only beside an unseen rollback. It stays, because the fault model has those.
- **The first seeds without anti-entropy detected only one of four mutations.** The rule that kept a key from a node also dropped that node's pulled records, so no transfer finished before the reads. They now require that the change completes.
- **The first run with kills had 33% errors.** The script killed a node whenever any node logged a step, so up to three of six were down, and on an overloaded machine a start took 27 s. No answer was wrong. It now kills one for each step.

## What remains

A majority of an earlier set of members that is emptied or restored while it is cut off forms a cluster of its own. No disk in it knows better. Since 7e68ff8 such a node stops voting once it meets as many added voters
as its own cluster has voters.

That was not enough for a cluster that began with one node. A model tester emptied that node's disk and blocked its peer port for 8 s, and the gateway returned 404 for 829 GETs. The first addition now
writes `member_index` into that node's file, with which it knows no members until a peer tells it. A saved copy of the earlier file still forms a cluster.

A node divides its limit on open files by the members in its file. Later peers take theirs from the reserve for writes.

On cores that other programs starved, a new node took 42 to 68 s to copy about 60,000 small objects beside viewers, and 1 s without them. Most times are just above a minute, which suggests
that the donors' pacer took the stalls for a congested link and held its rate. That is unconfirmed.

The model has no forks. Scripted tests on the real code cover forks and resets.

## Evidence

| Check | Result |
|---|---|
| The model, with purges, lost disks and concurrent operators | 200,000 seeds with 457,907 changes of the voters and 7,592 purges are linearizable |
| The model without one of 11 rules | The search finds 5, and scripted schedules the other 6 |
| The simulation, seeds 50,000 to 50,403 | All 404 pass. The first 154 have 9 to 72 memberships each. |
| Seeds 90,000 to 90,059, without anti-entropy | All 60 pass. Of the first 12, 4 fail if rounds of earlier members count, and 7, 4 and 1 without the transfer of records, promises and votes. None of 24 needs the rule for a missed transfer. |
| `scripts/check-safeguards.sh` | Each of the 9 patches `members-*` fails a scripted test |
| `scripts/bench/members.py -- --scale 0.2`, with 50,000 keys of 1 to 4 KiB; one run, all processes on ten shared cores | 1,408,340 requests, none failed or wrong. Three to seven nodes took 38 s, a replacement 24 s, and two removals 26 s. The p99 of GETs was 11 ms before, and 233 ms in the worst second, while four nodes copied on the same cores. |
| The same with `--kill` and `--scale 0.02`, and 5,000 keys; one run | 53 kills, and 263,961 requests, none failed or wrong |
