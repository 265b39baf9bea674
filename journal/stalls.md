# Stalls: reporting them, and an audit of every wait

## The problem

A catch-up stopped at 40% and two healthy nodes made no anti-entropy pass for 20 minutes, while the status said that
the node "finishes by itself". [The cause](index-read-amplification.md) was one wait that no small test reached. The
silence was a second fault: the status was made from what the stuck code had last said about itself.

## Options

| Option | Verdict |
|---|---|
| A timeout on every wait | Turns a wait into a retry loop, which is as silent. A blocked `pread` or `fdatasync` cannot be interrupted. |
| Each wait registers its cause | Exact causes, but it covers only the waits that someone thought of, and this one was thought to be short. |
| A watchdog over results (**kept**) | Each second it samples, for each job, whether there is work and a number that rises with results. It needs nothing from the stuck code. The cause is the job's last error, or else what it can block on. |

Three details came from counterexamples.

- **Activity is not progress.** A pass that fetches a batch, fails to store it and starts again moves every byte
  counter forever. So progress means a new maximum, and a pass that fails without a result gives its count back.
  Counting only stored records was no option: one 5 GB object takes minutes.
- **One job hides another.** Passes over five peers hide that those over the sixth always fail, so each peer has its own
  entry. Damage repair does not count the bytes that passes pull.
- **The watchdog must not hang.** Pebble's `Metrics` waits for manifest writes, so the store's samples come from event
  callbacks and atomics. It counts samples instead of reading a clock, so a resumed process reports nothing false.

## The audit

| Wait, loop or threshold | Finding | Now |
|---|---|---|
| Bulk applies wait for level 0 | Could wait forever | Ends; reported if compactions hang |
| The same wait on a full disk | Compaction needs space, and the deletes that free it wait | No wait while writes lack space |
| Index flush, compaction, retries for space | Silent | Reported with the cause |
| A hung commit, and local calls without a context | Silent, and cannot be interrupted | Reported after 10 s |
| A compaction that meets a corrupt table | Pebble restarted it in a busy loop until the store was closed | Paused between attempts |
| `maxQueueCost` | Refuses, so it ends | Unchanged |
| `fetchAttempts` | One unreadable blob ended every pass at the same key, so older records never arrived | The pass goes on, fails at its end, and names the key |
| A slow peer | Passes take one peer at a time, and a search could make 200 calls of up to 15 s | A search ends after 30 s without a pull, and resumes in its next turn |
| Throttle against `CallTimeout` | The donor delayed its reply by the whole cost, so a 2 MiB body at 64 KiB/s timed out forever | The donor waits a quarter of the timeout at most; the puller pays the rest |
| `bulkThreshold` | Only a bulk copy was a catch-up | Also any pull that lasts 2 s |
| Peers, collection and the scrub wait for a catch-up | Forever, if that stalled | Not once it is reported as stalled |
| `wasteLimit` | Per peer, so a lagging member's load grew with the cluster | Shared; see below |
| `pendingLimit` | Correct, but untested | Tested |
| A scrub step that always fails | Repeated at one position, with only a log line | Reported |
| Damage with no reachable copy; tombstones that wait for a member; tentative records | Wait by design | Reported |
| `graceLimit` | A full semaphore blocked the sweep before it could publish its blocker | Reported, with the blocker |
| `pullFirstThreshold` | A failing pull kept a stale disk from its drop pass | The pull is optional |
| Segment compaction and the file check | A failing segment was retried with only a log line | Reported |

One limit stays. After a deferred pass, the newest versions of that one peer wait until the older remainder has been
searched. That lasts only while the peer is far behind or slow, which the status shows.

## Peers of a lagging member

A test had been weakened from "the peers together read fewer keys than the lagging member has" to "each peer does".
With the original assertion, 7 of 10 runs failed: two peers each listed 24,000 keys before the member had begun its
catch-up and said so. Asking the member again in mid-pass would still race with its first pass.

A peer can see for itself, in its first comparison, that the member lacks thousands of its records. It then takes only
its share of one budget. The catch-up flag also outlasts a failed pass now; it used to drop after each timeout, which
invited more searches. The original assertion then held in 15 of 15 runs.

## Time left

The bytes left are the donor's excess of live bytes, plus the overwrites at the mean size fetched so far. Taking the
longer of two estimates, by records and by bytes, is wrong whenever the mix changes: while tiny records are copied, the
byte rate says nothing about the large objects behind them. Both are converted to seconds at the throttle's floor and
added, which gives one rate and one estimate.

## A pause that was reported as a hung disk

After an expiry of a million objects on busy CPUs, an independent model tester saw "A read or write ... has not returned" for a healthy disk. A compaction pauses for twice the time of its last step, and other jobs
wait for it, so a slow step made all of them look stalled. Each job had one fixed cause. Its context now carries its meter, and a pause, a wait for another job and a wait for a background commit each name themselves.
We kept such a wait a stall, since a job that is starved for good must show. The test is `TestJobsThatWaitForAPauseDoNotBlameTheDisk`.
