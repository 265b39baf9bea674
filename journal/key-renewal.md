# Renewing the keys of peer connections

## Problem

RFC 8446 allows about 2^24.5 full records, or 390 GB, under one AES-GCM key. A lane at 1 GB/s passes that in seven
minutes, and peer connections last as long as both processes.

In Go 1.26, `crypto/tls/conn.go` only answers a KeyUpdate that it receives (`handleKeyUpdate`). It never starts one and
exports no way to. Its only limit is a panic when the 64-bit sequence number wraps. Between two Go programs, the keys
therefore never change.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| ChaCha20-Poly1305, which has no such limit | Go does not let a program choose TLS 1.3 cipher suites. |
| Send a KeyUpdate through `unsafe` or a copy of `crypto/tls` | Depends on private state, or misses security fixes. |
| End the session and redial | Fails the calls in flight, to all peers at about the same time, since each write goes to all. |
| A second handshake on the same socket | Both directions must pause, and a server that applies back-pressure is not reading. |
| **Dial a second connection, switch, and close the first after its last reply** | Chosen. No call waits for the handshake. |

The dialing side counts ciphertext in both directions, and renews a lane at 64 GiB in either. If renewal keeps failing,
the old connection serves until 256 GiB, and then the session fails. A lane's limits cover both of its connections.

The server used to close a lane's previous connection when a new one arrived. Keeping the latest two would not do
either: a renewal that the server accepted and the client timed out would displace the live one. The hello now has a
session ID, and only another ID closes connections.

## Measurement

Open loop, 2,000 writes of 256 KiB per second on one lane for 4 s, both ends in one process on loopback. The 32-vCPU
virtual machine had a load average near 88. Three alternating runs each; no call failed.

| | p50 ms | p99 ms | Slowest ms |
|---|---|---|---|
| No renewal | 0.97, 0.91, 0.89 | 6.5, 5.9, 5.9 | 12.0, 13.8, 11.8 |
| Renewal at 256 MiB, six in each run | 0.97, 0.83, 0.82 | 6.5, 5.5, 4.4 | 11.0, 10.2, 8.5 |

The difference is noise. The new connection's TCP slow start was not measured on a real network.
