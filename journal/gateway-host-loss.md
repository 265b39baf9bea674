# The loss of a gateway's host

## Problem

With keepalived alone, Chromium waited for the page's timeout of 30 s in four of nine runs of `scripts/bench/browser.sh`. The address moves within 0.4 s, but a client that waits for a
response sends nothing, so the new holder never gets a segment to answer with a reset. In the other five runs Chromium happened to have one to retransmit. The target is 2 s.

## Options

Only the chosen one was built. The new holder needs two things: the addresses of the lost connections, and a way to make each client send a segment.

| The addresses | Verdict |
|---|---|
| Ask the nodes, which get each client's address | A node forgets a request once the gateway has its response, which is when a slow viewer is most exposed. |
| conntrackd | A second daemon, and connection tracking for every packet. |
| Poll `/proc/net/tcp` of the other host | A connection that is younger than the interval is missed, and a viewer that has just opened is the one that loads most. |
| Send a datagram for each connection | Anyone could make a gateway send packets to any address, and a gateway has no secret for a MAC. |
| **Follow a stream on the other gateway's admin port** | A new connection is announced as it is accepted. A new stream every 5 s drops the closed ones, so nothing has to observe a close. |

| The segment | Verdict |
|---|---|
| A forged ACK, as in CTDB | It needs `CAP_NET_RAW`, in the process that parses the clients' requests. |
| **An ordinary `connect` from the lost connection's address and port** | The client answers the SYN with an ACK, and this host's kernel answers that with an exact reset. It needs only `SO_REUSEPORT`, which is set after the listener's `bind`, so that a second gateway still fails to start. |

The trigger is an address that appears on the host, not a message of keepalived. So it also covers a planned move, and any other program that moves addresses.

## Result

Eight runs at once, each on four vCPUs of an otherwise idle machine, with the shipped configuration. The slowest screen took 423, 454, 475, 521, 576, 584, 589 and 604 ms, against a median of 115 to 156.
The address needs 360 ms of that. Between 2 and 46 tiles failed, because Chromium reports a reset to the page once a response has begun.

## Limits

Only Linux clients were tested. A firewall that drops a SYN on an established connection defeats the reset. After SIGHUP, the connections that the old process is still draining leave the list within 10 s.
