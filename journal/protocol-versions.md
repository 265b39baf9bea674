# Protocol versions and codec compatibility

## Problem

Version 1 required equal versions in the hello, and the codec rejects trailing bytes and unknown flags. Any new field
therefore needed a stop of all nodes. The same `Code` methods also define the disk format.

## Options

| Option | Verdict |
|---|---|
| Tagged fields that an old decoder skips, as in Protocol Buffers | Rejected on paper. Most new fields here are conditions on a write. A replica that skips one gives a wrong answer, and the sender never learns that. Every key in a query would also pay for a tag. |
| One version for each connection, known to the server from the hello | Rejected. A request is encoded before a connection is chosen, and a reconnect in between can reach another program. |
| Encode inside the transport, after choosing the connection | Closes that race, but every transport, the simulated ones too, would have to handle messages instead of bytes. |
| **A range in the hello, and one version byte in each request** | Chosen. The server needs no state, and replies in the request's version. |

If a reconnect reaches a program without the request's version, the server refuses the request before decoding it, and
the client encodes it again. It does so only if the negotiated version has changed, so there is no loop.

The hello's frame ID stays the highest version. A version 1 node can therefore still name the cause of the refusal. A
later hello may append fields, which older nodes skip. The probe's lane number moved from the lane count to 255, because
a new lane would have changed it.

## Rules for a later version

- Raise `ProtocolVersion`, and code the new field under `c.GetVersion() >= N`. Stored encodings have version 0, so such
  a field never reaches the disk. A stored field needs a flag bit and a format version instead.
- A call can be sent in any common version, and before a peer's first session it uses the lowest. A field that must not
  be dropped therefore needs a new method, which an old peer refuses, or an acknowledgment in the reply.
- A new error status may be sent only to requests in a version that has it.
- There is no stored cluster version yet. The first feature that needs all members to be upgraded must add one.

## Evidence

`TestClusterServesDuringRollingUpgradeAndRollback` builds a second binary with `go build -overlay`, in which the header
of every reply gains a required field in version 3. It upgrades three nodes one at a time and rolls them back. The
released binary and this one were also run as a pair, and both logged the refusal.
