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

## What remains

The gateway takes about 1.2 times nginx's CPU time, which misses the target. In one profile of both, the kernel's time per request was equal within 2%. The whole difference is user time, 58 µs against 26 µs, and it is diffuse: no function has
over 1.3% of the samples, and the code runs with cold caches between system calls. Profile-guided optimization, and a request parser without fasthttp's copies, are the untried candidates.

A node would probably gain from `nonblocking` too, but it has not been measured.
