# Expiry

## The problem

The lab deletes about 115 million tiles a day, which needed a job of its own. Lifecycle rules must do that with no leader,
must never delete a newer write, and must survive one wrong clock. Plain PUTs and GETs must not pay for them.

## When to scan

- **An index by expiry date** costs every PUT a write, and a change of the rules invalidates it. Rejected.
- **The version index** is almost in the order of age, but versions follow the fastest clock, a reproposal moves a key, and it has
  no prefixes. Rejected.
- **One scan of the rules' prefixes a day** (kept). S3 rounds each expiry up to midnight UTC, so more scans would find nothing.

## Who scans

Splitting the keys among the nodes needs split points, and saves little: every replica does the work of each delete, whoever
coordinates it. The nodes take turns of 10 s at one replicated position instead. That record is written without a condition, after
the work, so a race repeats work and skips none. A restart scans nothing again.

## The delete

A tombstone just above the judged version would let a failed overwrite surface, so each key gets a conditional write. A page
shares one prepare and one apply. Two wrong guesses:

- *Denied keys are rare enough to leave to the next pass.* Three keys in one promise slot deny the first. In `BenchmarkExpiry`,
  294 of 300,000 keys were denied, about one for each batch. They now retry like any conditional write.
- *A batch can use the ordinary query.* 300 batches then needed 193 waiting rounds too, and the first attempt ran on the
  connection of tile reads. A batch now starts as a waiting round, which keeps the local slot digests so that peers skip the
  lookups. Its gain was not measured by itself.

The rules are read in the prepare. Replicas could also refuse an apply once they hold newer rules, but the coordinator's own
replica would store it first and anti-entropy would spread it. A batch is instead dropped if it is not sent within 5 s.

## Clocks

Medians of cached heartbeats are wrong for one interval after a virtual machine resumes, so the replies to the write's own first
query carry the clocks. With three members a majority has two, and the later one would let a fast peer date half of all writes. The
third clock comes from a heartbeat. The first version trusted it if the other peer's offset was unchanged. Seed 1000128, one of 300,
showed an object expiring early: after the node's own clock had jumped back, one offset had been measured again and the other had
not. A jump of any offset now outdates all.

## Numbers

`scripts/bench/expiry.sh`, seven nodes sharing 24 vCPUs of an EPYC virtual machine, memory-backed, 16-byte objects. Each run was cut
off after 80 s. Of three runs for each row, the host took 240 to 1,090 vCPU-seconds from two, so only the third counts.

| Case | Objects/s |
|---|--:|
| 700,000 objects, no load | 29,200; 18,200 until the last tombstone is purged, which includes the grace period |
| 300,000 objects, half the lab load | About 2,000, estimated from the object counts. The scheduler's floor is 2,500. |

The goal of 50,000 is not shown. Seven nodes did not have the cores for it, and it was not run on separate machines.

Each of the safeguards `expiry-version`, `expiry-guard` and `median-clock` fails unit tests and 5 or 6 of 12 lifecycle seeds. The guard
failed no seed until a client removed a rule and wrote under it at once.
