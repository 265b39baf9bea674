# Writes and downloads through the gateway: the node's side

## Problem

A node stores a version only after its client's host has proven that the request is still open ([late-writes.md](late-writes.md)). A proxy that terminates
HTTP gives that proof in place of the client. With the close lost on the way to the proxy, a PUT that had timed out revived a deleted key in 10 of 10 runs, with
HAProxy 2.6 and 3.0. Estimates of the proxy's delays narrowed that window over many fixes, and could not close it.

A proxy also cannot resend a write whose node has died, because it cannot know whether the write was stored, and it cannot continue a download.

## Release

Where it would probe a client, the node sends a gateway `102` with an offer, and waits for one byte. The gateway probes its own client first. The version is
fixed before the probe, so a pause of the gateway or the node after it makes no write late. In a prototype, the revival occurred in 0 of 10 runs.

| Question | Choice | Rejected |
|---|---|---|
| What if a release does not come? | One offer is open at a time, for up to the transfer timeout. An unanswered one ends its connection. | A new offer every 2 s needs numbered releases, and a release that crosses the final response becomes the start of the next request. |
| What if it comes after 2 s? | A plain write is authorized and proposed again, once. After that, and for any other write, the node checks the access key at quorum and uses the version that it has. | Proposing again every time never finishes for an HTTP/2 client whose PING waits 2 s behind its own uploads. Using the release unchecked lets a client that acts as a gateway write after its key was revoked. |
| Why propose again at all? | A version that waited for the grace period of a tombstone collection is fenced. A pause of the gateway would then fail each PUT in progress, on a cluster that deletes anything. | |
| Does a retry check the client? | Only before it sends. A backoff ends with the request's context. | Each backoff used to probe. That is a final release of a conditional write that has sent nothing, and one more round trip to the client. |
| The early `200` of a slow copy | The node announces it in a `102`, and the gateway sends it. | No offer can follow a status 200. |
| An effect before the body | There is none. The first query of a PUT used to cancel a bucket's deletion, with a check of the client. The proposal does that anyway. | A release cannot arrive before the body has ended. |

`TestEveryWriteOperationWaitsForItsRelease` refuses each offer of each write operation, and fails if an operation is missing from its list.

## Handoff

After a release the write may be stored anywhere. Resending it as a new write applies it twice: the prototype had 1,876 violations in 4,910 resends, and none in
9,170 handoffs. A handoff passes the first and the last released version, and the first attempt's epoch, to the next node. That node runs the retry that the first one
would have run after a denial: it reads, answers 200 if the lineage's root is at least the first version, and otherwise prepares and offers a new version.

The offer is one token that covers all earlier ones, so the gateway keeps a string and knows nothing of versions. It may hold the token of a version that was never sent,
which equals a version whose messages were all lost.

Epochs are per member, so the token has the first node's index too. A shared query round takes the lowest epoch of its queries, which is meaningless across
members. A handed-off write therefore has its own rounds.

Conditional writes are not handed off. A lineage names each *member's* last conditional write, so another member cannot recognize the first attempt.

### Model check

The one-key model of the write protocol got an action that moves a sent plain write to a new coordinator, which knows only the token. Earlier sends stay deliverable.

| Exhaustive search, three members | States | Result |
|---|--:|---|
| PUT and DELETE, two handoffs, one failure | 79 million | No violation |
| The same with one handoff, and a purge | 31 million | No violation |
| The same with a restart; with a wiped disk | 21 million; 51 million | No violation |
| PUT beside If-None-Match; beside If-Match | 5 million; 4 million | No violation |
| DELETE beside If-None-Match, and a purge | 12 million | **A violation.** With the fix below: 82 million, none. |
| The last one with three rounds for each request | 117 million, incomplete | No violation |

Random searches with the fix had 5.1 million handoffs on three members, and 2.9 million on five, without a violation.

| Removed from the rule | Result |
|---|---|
| All of it: the write is resent as new | Violation after 5 random runs |
| The first epoch | After 430. A PUT is read, deleted and purged, and the handoff revives it. |
| The first version, so that only the last one is passed | After 42,019. It needs two handoffs. |
| The restriction to plain writes | After 12 |
| The last version | None in 5.7 million. The prepare of a resend exceeds it anyway. It stays, because the retry is then exactly the one that was checked before. |

### The violation was older than the handoff

A DELETE is committed without its coordinator knowing. Its tombstone is purged on two of three members, and `If-None-Match` creates the key again, with a lineage
that has no root. The retry prepares. It counts a reply that member A gave before its purge, and one from C, which holds the new object and has not purged yet. Neither is
fenced, the lineage lacks the DELETE, and so it is sent again and removes the new object. The first guess was a flaw of the handoff. The model found the same without one, from a
restart that denies a vote, in 9 million states: the earlier scenarios had paired a plain DELETE and a purge only with `If-Match`. Random search missed it in 7.6 million directed runs.

| Fix | Verdict |
|---|---|
| Give a write on an absent key a root | A plain write that it has skipped would answer 200. |
| Answer 503 if the base has no root and the clock floor has passed the first version | It fails contended writes on every key that only conditional writes have written, whenever anything is being collected. |
| **Resend onto a newer base without a root only if the previous query saw that same base** | Chosen. A majority had purged before that record existed, so the second query meets the fence. A retry reads before it prepares, so this usually costs nothing. |

## Resume

Editing `Range` would break a signature that covers it. So the gateway repeats the original request with a token and a byte count. The node evaluates the request as before,
compares the content's version and the range with the token's, and skips the bytes.

The node verifies the signature as of that time, and then authorizes as for any read. A token lasts 15 minutes, plus the time that the slowest permitted client could take for the body.
A resumed response has no metadata, and a replaced object gives 412 before any condition is evaluated, so the holder of an expired URL learns nothing but that.

## Tokens

A token is its state and 128 bits of an HMAC-SHA256, under a key derived from the peer secret. The secondary peer secret verifies too, so a rotation fails no handoff. The MAC also covers
the header's name, the method, the virtual host's bucket, the target and the `Authorization` header. Signing takes 0.7 µs, so every body gets a resume token, and there is no size threshold for a gateway to know.

Without the MAC, a client could name a last version far in the future, which moves every member's clock, or an epoch that no purge fences.
