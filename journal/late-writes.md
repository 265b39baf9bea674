# Late writes

## Problem

A client sends a write to a paused node, times out, and continues through other nodes. When the node resumes, it reads
the request from its socket and gives it a version above everything written since. Ordering failed writes by version
does not help, because this write had no version when it failed.

`TestAbandonedWritesDoNotReplaceLaterWrites` abandons 148 PUTs and DELETEs at a paused node. At cca5136, 130 to 148 of
them took effect late after a pause of under a second. After 11 s, when the node must first reconnect to its peers, 0 to
94 did, depending on whether a request or the reconnection came first.

## Decisions

**Ask the socket, at the last moment.** After a majority has seen the write's version and before it is stored, the node
polls the client's socket for `POLLRDHUP`. If the client is still connected then, any write that it starts later gets a
higher version. The check costs one system call per write and nothing for a read. With TLS it polls the same socket,
since a `close_notify` alert was [wrongly](bug-close-notify-late-write.md) thought to come with a FIN.

Two other designs were rejected without a trial. A deadline derived from the signature's time would make clocks decide
results, and presigned URLs have none. A goroutine that reads ahead for the EOF, as `net/http` has, may simply not have
run yet when a node resumes.

**A half-close counts as a close.** TCP does not distinguish them. No S3 client that we test half-closes.

**Much unread input needs a probe, if the request is delayed.** A FIN is ordered behind the data before it. With
pipelined requests or an ignored body, the receive window can be full while the FIN is still in the client's kernel. With
32 KiB unread the socket's state proves nothing. That matters only for a *delayed* write: 500 ms old, or within 5 s of a
pause of the process. Refusing those was the first design, and a 300 ms pause then failed a connected client's pipeline in
6 of 6 runs. Trusting the socket let 128 and 136 of 148 abandoned writes take effect.

The node now sends the next byte of `HTTP/1.1`, with which every response begins. A closed socket answers data with a reset,
and an open one with an acknowledgement. A probe takes at least 50 ms, and a request has seven; a further check refuses the write.
An unsolicited `100 Continue` would have no such limit but is visible to the client, and reading ahead to the FIN needs megabytes
for each connection. An ignored body still counts as a close, because HAProxy forwards one and would acknowledge the probe
itself. It does not pipeline. Behind a TCP proxy, the probe relies on the proxy passing the reset on within those 50 ms. A
half-close behind pipelined requests is not detected.

The 32 KiB were a wrong guess for pipelines. Linux reopens a closed window only once it has freed enough buffers, and one
that is partly read is not freed. After an 8 MB body, 4,086 bytes stayed unread and no FIN came for 800 ms. With the nodes
of six tests on two CPUs, a PUT took effect late in 8 of 55 runs. Any unread byte after a delayed write now causes a probe,
and none did in 90.

**A delayed large body is followed by a 50 ms wait.** The write's own body hides the FIN in the same way, until the node
has read it. The first guess was that the FIN then arrives with the last segment. A backend that left bodies of up to
9 MiB unread for 600 ms measured the time from the last byte to the close (loopback, 32 vCPUs, load average about 30):

| Path | Complete bodies | p50 | p99 | Maximum |
|---|--:|--:|--:|--:|
| Direct | 189 | 8 µs | 65 µs | 0.14 ms |
| HAProxy 2.6 with `abortonclose` | 178 | 21 µs | 4.8 ms | 6.3 ms |
| The same with `nolinger` | 212 | 89 µs | 2.0 ms | 2.2 ms |

The proxy learns of the close only after it has forwarded the whole body, and the node needs only microseconds from the
last byte to its check. Without an effective wait, one 8 MB PUT took effect late in 20 runs of the proxy test. With it,
none did in 55.

The wait applies to delayed bodies of 32 KiB or more.
A request's age alone is not enough, because a request that arrived during a pause looks new. The first pause threshold, 500 ms,
missed the test's 250 ms timeout; it is now 200 ms. The wait is at the end of the body, not in the check, where it would
delay every conditional write that queues behind this one for the same key. It narrows a race and proves nothing: a close
that trails its request by more than 50 ms is a request delayed in the network.

**The proxy must pass the close on.** Without `option abortonclose`, HAProxy keeps its connection to the node open, and
all 148 writes took effect late in each of three runs, with the node's check in place. `option nolinger` made no
difference in the tests (9 runs without it). It is set because a reset discards what the proxy's kernel has not yet
delivered, which it would otherwise retransmit to a frozen or partitioned host long after the proxy has given up.

**Propose after the content.** 0.2.0 proposed in the round trip that authorizes, and again only if the body took over a
second. A write that was acknowledged during a shorter body had the higher version, so the PUT got 200 and was not stored.
The first round trip now only reads, and a write with content takes three instead of two; the cost in latency is not
measured. Authorizing from local records would keep two, and was rejected without a trial: a node could not tell a bucket
that was re-created during the body from one whose re-creation it had missed. [Small PUTs](write-protocol.md#a-small-put-queries-once) later took that way.

## A close that is still in the network

The node [later got a proof](bug-lost-close-revives-deleted-object.md) that covers this case, and the change to the recorder was undone.

The scale test's `day` ended on 0.2.0 with 28 violations in 177,838 operations, such as an abandoned PUT that beat the
DELETE after it. Either a node had missed a close, or the close had not arrived. That run had no trace, so it was repeated
with one. A temporary build logged each check of the socket with the kernel's TCP state, and then polled that socket for
the FIN. The client logged each `close`. The clocks differed by up to 68 ms, and successful requests bounded each offset
to within 5 ms.

A day abandons only about 1,000 writes of new keys, so further clients did nothing else: a write with a timeout of 1 to 200 ms,
the opposite write, and at the end a GET. The machines were nine VMs with 8 vCPUs. Each row is one run, with both recorders at once.

| Late writes of the abandoned ones | Request ends at `close` | Request ends when the FIN is acknowledged |
|---|--:|--:|
| a195e92, lab load, clients on the second generator | 0 of 26,172 | 0 of 24,049 |
| 0.2.0, lab load, clients on the generator that also transfers the scans | 18 of 12,612 | 0 of 11,669 |
| a195e92, idle; 5% of the client's packets lost and 25% delayed by 10 ms | 385 of 15,614 | 0 of 12,636 |
| a195e92 with a planted bug that ignores the close, idle | 1,285 of 6,223 | 471 of 5,728 |
| 65e69e8, not traced, otherwise as the second row | 11 of 26,141 | 0 of 23,741 |

**The test was wrong.** In all 403 cases of the second and third rows the socket was still `ESTABLISHED` after the node's last
check, and the FIN followed. In the 18, the check came 9 to 53 ms after the client's `close`, and the FIN was seen 1 to 19 ms after
the check. In 17 of them the node began the request itself only after that `close`. All went through three of the seven
nodes. The next write had taken a faster path, which is the limit that the manual states. The first row was a wrong guess at
a reproduction: it lacked the scans on the client's link. The third needs no load, and takes two minutes.

**The recorder now ends a request when the server's host has acknowledged the FIN,** or after 5 s. The checker's rules are
unchanged, and so is loopback, which delivers a FIN within the system call.

| Option | Result |
|---|---|
| Excuse a late write for some milliseconds | Not tried. No bound holds: a lost FIN took up to 1.7 s. |
| Send the next write at once, and record only the end later | Not tried. The two writes would count as concurrent, and nothing would be checked. |
| `SO_LINGER` | No violation in the first row, but a socket with unread input sends a reset and does not wait, and an HTTP/2 stream is not covered. |
| A half-close, then poll the TCP state; a failed HTTP/2 request closes its connection | Chosen. It is the right column from the second row on. |

Under load the wait took 5 ms at the median and 46 ms at p99. It has a cost: the recorder cannot catch a node that ignores a
close only while the acknowledgement travels back, or while Linux delays it. So it found the planted bug in 8% of the abandoned
writes instead of 21%. On loopback that bug fails `test/fault` with 966 violations, and 12 cases of
`TestAbandonedWritesDoNotReplaceLaterWrites`. The day's clients now start a burst every 400 ms instead of 500.

### The day

Seven servers and two generators with 8 vCPUs each, `scale --generators 2 --objects 10000000 --period 3m --phase 20s seed day scan`.
Each run made 46 million requests, the first and the last also had the further clients, and `scan` found seven equal stores.

| Build | Checked operations | Violations | Failed on live nodes | Failed scan transfers | GET p99, ms | Slowest GET, s | Peak disk use by thirds, GB |
|---|--:|--:|--:|--:|--:|--:|---|
| a195e92, traced, old recorder | 177,667 | 0 | 0 | 0 of 120 | 55 | 4.3 | 3.2, 4.3, 5.7 |
| ff4142f | 215,378 | 0 | 0 | 0 of 120 | 64 | 3.0 | 3.6, 4.3, 6.1 |
| 65e69e8 | 218,916 | 0 | 0 | 0 of 120 | 70 | 4.6 | 3.7, 4.5, 6.4 |

The traced run of 0.2.0 on the same machines, with `--period 1m`, had 9,920 responses with 503 on live nodes, all from the first member.

Every verdict is `missed`, for two limits. The slowest GETs go to a node that has resumed from a pause. The generator's queue
of that pause drains at about four times the arrival rate, for up to 8 s, and the test excuses 2 s. Elsewhere the first generator's slowest GET
took 0.7, 1.0 and 1.0 s. Disk use does not level off, because 18 minutes hold only one cycle of the
[log's rewrite](../docs/disk-format.md#reclaiming-space): in the first run the log grew from 1.1 to 4.4 GB, and had 1.6 GB afterwards.

### A GET does not verify a node's copy

`test/fault` ended by reading every key through every node, to expose the remaining damage, and then again with the nodes isolated.
A peer may now serve the bytes of the first read, and the isolated node then cannot answer. With tiles of up to 8 MiB, a scrub after those
reads still found 33, 58 and 0 damaged records in three seeds. The test now scrubs the nodes that it has damaged, waits for the repair, and
requires a scrub of every node to find nothing. Without the first scrub, that failed in two seeds of two.

45228e6 kept the damage faults off the new `blobs/GENERATION`, and still damaged every blob. A damaged generation makes a node check its
blobs before it starts, and an intact one later, so the faults now include it in half of the cases.

## What is not known

The measurements under Decisions are on loopback, and the recorder's HTTP/2 path has not run between machines. A frozen virtual machine or a
partition also stops the node's kernel. The request and its FIN are then retransmitted separately, and a small request can arrive a
round trip before its FIN.
