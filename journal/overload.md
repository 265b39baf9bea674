# Writes beside an overload of reads

## Problem

The target: at ten times the highest rate of reads, beside the lab's share of writes, no write is refused, and a read is served or refused within 2 s.
[An earlier attempt](admission.md#reads-at-ten-times-the-highest-rate-beside-writes) missed it. With three nodes on two cores, `overload.sh` refused 2,856 of about 3,050 writes, and no read.

## Where the requests waited

Each node wrote a byte to a pipe every 5 ms, and timed the goroutine that reads it. The load was 25,000 tile GETs a second on 9,000 connections, and 380 PUTs on their own.
These are single runs on shared cores, and the delays are one node's medians in three consecutive seconds.

| Reads in progress on a node | A ready socket waits, ms | GET/s | PUT/s | Refused PUTs | A viewer's slowest answer, s |
|---|---|--:|--:|--:|--:|
| The window of half a second: 1,500 to 1,800 | 239, 154, 143 | 8,948 | 21 | 2,039 | Over 5 |
| The same, and the window of writes never shrinks | 126, 73, 119 | 6,345 | 223 | 844 | Over 5 |
| At most 64 | 21, 3, 9 | 2,283 | 383 | 0 | 1.3 |
| At most 16 | 1, 14, 5 | 1,154 | 377 | 0 | 1.3 |

So they waited in Go's run queue and in epoll, which a busy scheduler reads only every 10 ms, 128 events at a time. The queue for memory was empty. A write passes there for each part
of its body, each round and its sync, so it took longer than its own window of half a second, and that window collapsed. The rule that writes yield to slow reads then took the rest.

## Design

**The limit follows that delay, not the latency of reads.** The earlier attempt could not tell a busy CPU from a slow disk or peer, and fell to nothing. Here one goroutine signals an eventfd and waits for it in the
network poller, only while 16 or more reads are in progress. Sending, refusals and the work for peers all lengthen that wait, so none of them needs an account of its own.

**The ratio of offered reads to writes [decides who yields](#who-yields).** A node does not know its highest rate, so it cannot reserve a rate.

| Rule | Without it |
|---|---|
| The limit grows slowly just after a congestion, and at its full rate only a second later | It swung between 56 and 1,472, and 379 PUTs were refused. A node that waits for its peers looks idle, and admits reads whose sending then fills its next round. |
| It does not fall while the process hardly ran | A node behind other processes would refuse reads for nothing. Only simulated. |
| A delay counts only beside another one | A host that withholds one virtual CPU delays single samples. With every tenth one late, the simulation refused 21,200 of 25,000 reads on idle CPUs. |
| It falls only if it is reached, or 256 reads are in progress, or writes queue | Beside 1,100 slow clients it stayed near 16 without any overload. |
| Reads keep one for each 3 ms of CPU time, and four for each listing in progress | Work that the limit does not bound would starve them. Only simulated. |

The guarantee was first 300 MB of reads for each core-second. By calculation that would never have limited the reads of the run with 180 million objects of 8 bytes, so it counts requests.
A threshold of 50 ms instead of 25 refused 35 PUTs in its one run.

Rejected without a trial:

| Option | Why not |
|---|---|
| A fixed number of new reads for each round of the scheduler | A read's cost comes a round trip after its start, so each node's long round would lengthen the others'. |
| `runtime.Gosched`, a timer, or the runtime's count of runnable goroutines as the signal | They miss the sockets that are still in epoll. |
| Cheaper refusals | They are about an eighth of the profile, mostly one read and one write of the socket. |

## Who yields

Tile writes at the lab's share take about 70% of the CPU time, and refusing 9,000 connections once a second takes up to half a core. So the target leaves a node on few cores little for reads, and a fixed
half of the CPU time for writes would miss it. The first version put writes first from four reads for each. That also covered an overload of the 10:1 mix, and nearly stopped its viewers.

Three nodes on two cores were offered 7,000 GETs and 700 PUTs a second, 1.7 times their highest rate. The last three rows ran at a load average above 500, with 1.6 to 1.85 of those cores.

| Rule for 4 to 12 reads per write | GET/s | PUT/s | GET p99, s |
|---|--:|--:|--:|
| Writes yield to slow reads, without a limit | 6,487 | 79 | 2.2 |
| Writes come first | 423 | 421 | 2.9 |
| Their window is an eighth unless eight reads finish for each | 1,086 | 318 | 1.3 |
| **It admits one at a time unless eight reads finish for each** | 1,650; 1,922 | 185; 218 | 1.3; 1.3 |
| The same with a delay of 75 ms, for larger batches | 2,321; 2,060 | 213; 173 | 2.3; 2.7 |

An eighth of the window hardly slows writes once their steps are short. The simulation, whose refusals are free, serves 90% of the highest rate of both.
With 3,000 GETs and 1,200 PUTs a second, where the writes yield as before, no GET was refused.

The offered reads are the finished ones, or the length of their queue. Counting arrivals was the first form, but it costs each read an atomic addition, and
connections that are refused together arrive together. Counting the reads in progress too made slow reads look like many, and took their priority beside large writes.

A closed loop of 900 connections is near the limit's threshold. In turns of 1.5 s it served 2,629 requests a second of the mix, against 2,777 without the limit, with overlapping ranges.
A limit that waited until a request was near its refusal served 2,727, but five requests failed, so it was not kept.

With the disks as the limit (`cold.sh`, three nodes, `LOAD=1000 PUT_PERCENT=1`, one run) no PUT was refused, and the slowest GET that was served took 1.92 s.

## Results with seven nodes

`CASES=lab:get LOAD_FACTORS=10 WRITE_SHARE=0.091 overload.sh`, with seven nodes on three vCPUs and 9,000 connections, measured for 6 or 7 s. A gateway had two more vCPUs.

| Version and machine | Refused PUTs, of 1,300 to 2,600 | The viewer's slowest answer, s | Share of the highest GET rate |
|---|---|---|---|
| 993034b, a new virtual machine beside two other series | 706, 2,065, 2,112 | 2.0, 2.8, 2.0 | 1.04, 1.05, 1.04 |
| The first version, in turn with it, and beside three | 372, 414, 0; 110 timeouts | 4.1, 3.4, 1.7 | 0.08, 0.09, 0.14 |
| **The present one,** on otherwise idle cores | **0, 0** | **1.6, 1.9** | 0.29, 0.12 |
| The same through a gateway | 118, 0; 11 closed connections | Over 5; 4.5 | 0.12 in the first |

Writes, refusals and the reads' minimum take about 95% of those three vCPUs, so a machine that slows down after the measurement of its highest rate fails. That probably happened in the second row, whose
first runs touched new memory; there was no control with the writer alone.

**Through the gateway the target is missed.** Its log showed reads that had queued for almost a second being moved as overdue, so that they began their wait again: 2,516 and 4,280 failovers.
A request now stays while all nodes refuse. That change has a test, but no valid measurement: in two pairs of runs the gateway shared two cores with the generator, and was itself the limit.
Writes then timed out in three of the four runs, because the gateway has no priority for them.

The final code served 2,132 GETs and 241 PUTs a second of the mix at 1.7 times its highest rate, with no GET above 1.6 s. A pause of all nodes for 0.5 s, at about two thirds of that rate, refused nothing.
An overload over HTTP/2 has not been run.
