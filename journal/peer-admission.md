# Joining despite other clients and slow name servers

## Connections that never authenticate

The peer port ran 256 handshakes at a time, for up to 3 s each, and left the rest in the listen queue. Behind 600 silent
connections a member waited longer than its own 3 s timeout, so it never joined. More slots only raise the number
needed, and cost descriptors. A limit for each source address fails behind a proxy.

A full table now evicts its oldest connection. Alone, that would let a client that redials quickly evict members during
their handshake, so three rules go with it:

- A member's ClientHello has a server name derived from the cluster secret, and such a connection is never evicted.
  Someone who reads the cluster's traffic can copy that name and hold slots as before, but cannot authenticate.
- `TCP_DEFER_ACCEPT` keeps a connection in the kernel until it has data, so the ClientHello is there when its slot starts.
- No connection is evicted in its first 10 ms. The smallest table, 32 slots, then accepts 3,200 connections a second,
  which empties a listen queue of 4,096 within a member's timeout.

With 800 continuously renewed connections that send nothing, one byte or a foreign ClientHello, the previous code did not
connect in 30 s. Each case of `TestMemberJoinsWhileOtherClientsHoldConnections` now took under 1 s.

## Name lookups

One 3 s timeout covered lookup and connect, but a dead first name server costs 5 s. A longer dial timeout would have
piled up probes, and repeated the lookup for the lanes. Each member now has one background lookup, which restarts while
the member is down. Probes use its last result, and the lanes use the address that the probe reached.
