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
since a `close_notify` alert comes with a FIN.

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

## What is not known

All measurements are on loopback. A frozen virtual machine or a partition also stops the node's kernel. The request and
its FIN are then retransmitted separately, and a small request can arrive a round trip before its FIN.
