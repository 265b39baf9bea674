# The gateway's byte path

## Problem

Every tile passes through the gateway. The target is at most 1.15 times the CPU time per GB of nginx as a plain proxy. The first version copied each body through one buffer of 256 KiB, and took 1.2 to 1.3 times as much.

## Method

`scripts/bench/gateway.sh` reads 500 cached tiles of real sizes over 256 connections. Seven nodes, the generator and the front end shared four cores of a virtual machine whose other cores were busy, and
whose congestion control was BBR. One front end's figure varied by 15% between runs. So most comparisons ran all front ends *at once*, each with its own generator and 64 connections, so that they met the same noise.

## What was tried

Medians of three, in core-seconds per GB. Only the figures of one column are comparable.

| Variant | At once | At once | At once | At once, two runs | In turn | In turn, four runs |
|---|--:|--:|--:|--:|--:|--:|
| nginx | 0.54 | 0.51 | 0.52 | 0.54 | 0.53 | 0.49 |
| Copy | 0.71 | 0.66 | | | 0.66 | 0.61 |
| Splice | 0.70 | | | | | |
| Splice, with the headers in the first packet of the body | 0.70 | 0.67 | | | | |
| That, with raw system calls for the nodes and for splice | | 0.62 | 0.64 | | | |
| That, with raw system calls for clients too | | | 0.64 | 0.66 | | |
| **Copy with raw system calls** | | | 0.62 | 0.62 | 0.63 | 0.59 |
| HAProxy 2.6 with splice and no failover rules | | | | 0.56 | | |

**Splice was the wrong guess.** HAProxy 3.0 with splice had taken 0.72 of nginx's time in [an earlier comparison](gateway.md), and the two copies are a fifth of the gateway's profile. But the splicing gateway started 17,000 high-resolution
timers a second instead of 11,700, for BBR's pacing, and each is expensive in a virtual machine. The saving vanished, for HAProxy too. Splice also sends the client its first bytes at once, so a node that fails within
the first chunk can no longer be covered by repeating the whole read. It was removed; commit 175ea5b has it. It is worth another trial on hardware with CUBIC, which could not be selected on this machine.

**The Go scheduler took about 9%.** A write of 256 KiB on loopback runs the receiver's TCP too, and takes longer than the 20 µs after which the runtime's monitor thread passes the processor on. The monitor then polls at its highest rate:
5.7% of the profile was that thread, and about 3% the handoffs. These calls never sleep, so package `nonblocking` makes them without telling the scheduler. That alone saves 3 to 7% in the table.

The gateway then took about 1.2 times nginx's CPU time. In one profile of both, the kernel's time per request was equal within 2%. The whole difference was user time, 58 µs against 26 µs, and it was diffuse: no function had
over 1.3% of the samples.

## The second trial, on 22 cores

Two things had changed: a GB cost every proxy twice as much on 22 cores as on four, and the nodes sent cached tiles by reference. This splice also differs. The first chunk is still copied, so a failure within it still
repeats the whole read. No pipe is held during a wait: the sender first waits until the client's socket has room, and copies out whatever that then refuses.

Commit 8b02522 has the switches. Seven nodes and the front end shared 22 vCPUs of an idle EPYC machine, and the generator had 10. Three rounds of 3 s, the variants in turn:

| Variant | Thousand GET/s | Core-s/GB |
|---|---|---|
| Direct | 55.6, 61.2, 58.6 | |
| Copy | 28.8, 29.9, 28.8 | 1.18, 1.14, 1.18 |
| **Splice after 256 KiB** (1252026) | 31.1, 36.0, 34.6 | 1.01, 0.88, 0.91 |
| Splice after 64 KiB | 35.3, 36.0, 39.2 | 0.86, 0.83, 0.78 |
| Splice after 256 KiB, 8 threads instead of 22 | 29.0, 29.8, 34.0 | 0.86, 0.84, 0.75 |
| Splice after 256 KiB, a fixed receive buffer of 2 MiB | 31.0, 33.9, 35.2 | 1.00, 0.95, 0.91 |
| nginx | 30.9, 31.2, 32.7 | 1.05, 1.03, 0.98 |
| HAProxy | 19.0, 18.5, 20.8 | 2.09, 2.19, 1.96 |

Splice gains 8 to 20%, and takes 0.86 to 0.96 of nginx's CPU time. Eight threads are cheaper per GB, but become the limit. A first chunk of 64 KiB gains another 0 to 13%. It was not taken, because more downloads
of overwritten tiles would then end short when a node fails. All of this is on loopback, where the pages are the node's own.

**The limit.** Directly, a GET takes 375 µs of the 22 cores. With a proxy that takes P, the rate is 22 s / (375 µs + P): 34,200 for the measured 269 µs, against 34,600 observed. The target of 2.5 times HAProxy is
47,400 a second, and needs a P of 89 µs. That is a third of nginx's, and the best variant here took 220. So the target is missed, at 1.6 to 1.9 times.

**The 10:1 mix** ran once: 8,600 GET/s directly, and then 11,900 through the gateway, which took 328 µs a request, or about 4 of the 22 cores. So the gateway is not why the mix has a third of the rate of GETs alone.
The direct run was the first to touch that much memory, which explains its lower rate: on memory that had been written once before, it served 19,400.

## The 10:1 mix

A profile of the mix through the gateway, with seven nodes on seven cores, shows why it has a third to a half of the rate of GETs alone. Each PUT is stored seven times, on the same cores.

| Share of the cores | |
|--:|---|
| 24% | The nodes write bodies into the memory file system, mostly to allocate and clear pages |
| 14% | They send, receive, encrypt and decrypt those bodies |
| 3% | MD5 |
| 6% | They send tiles to the gateway |
| 28% | All else on the nodes, in small parts |
| 16% | The gateway. Downloads take about 7 points, and upload bodies 1. |
| 9% | Idle |

The gateway took 223 µs for a request of the mix, and 203 for a GET, so it has no cost that is particular to the mix. The largest that could be removed is the copy of the first 256 KiB, with 3.5% of the cores, and it is what lets a failed download start again.

On 22 idle cores, ed26f7f served 16,650, 17,261 and 16,210 GET/s through the gateway: 2.55, 2.47 and 2.36 times as many as SeaweedFS, the [best other store](../docs/performance.md#gateway), in alternating runs. **The target of 3 times is missed.** It would be 20,600 a second,
and the nodes served 19,400 without any gateway. The gateway took 5.5 of the 22 cores, at 300 µs a request, and returned some of that through cache affinity. So the target needs cheaper PUTs first, or machines of their own for the nodes.

On another such machine, 65e7011 served 15,800 through the gateway, or 2.3 times, and 18,700 directly. Both are 4 to 5% lower, and the two builds were not alternated.

## Each operation

`gateway_operations.sh` times 45 cases with one client, directly and through the gateway, on three memory-backed nodes. In one run, a read of up to 700 KB took 0.1 to 0.2 ms longer, and a small write 0.2 to 0.7 ms, since it
has a release. Large PUTs and copies took up to 1.3 times as long. The worst gap is one large download: 6 MB took 2.9 ms instead of 1.5, and a range of a scan 18 instead of 9.5.

Chunks of 1 MiB instead of 256 KiB made that worse, 4.8 ms against 3.4 in two runs each, and changed nothing at 40 MB. nginx took 3.7 and 5.1 ms. On loopback the gateway's one goroutine runs the TCP processing of both connections, which limits
a stream to 1.2 to 2 GB/s. That is above a link of 10 Gbit/s, so nothing was changed.
