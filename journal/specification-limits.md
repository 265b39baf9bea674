# Two places where the transport relies on more than a specification promises

An independent model tester compared the code with the documents of TCP and of `net/http`. Both differences are real. Neither has a fix that is better than the difference.

## Two probe segments do not force an acknowledgement

The check of a client waits until TCP has acknowledged the first bytes of the response. A comment said that two segments are acknowledged at once. RFC 9293 asks that only for two
*full-sized* ones. Linux acknowledges two small segments when the application has read them, which is why it works for clients that wait for their response.

Median time to the acknowledgement on a reused loopback connection, in 35 requests:

| Segments | The client is reading | It is not |
|---|--:|--:|
| 1 byte | 43 ms | 47 ms |
| 2 of 1 byte (kept) | 0.2 ms | 44 ms |
| 3 or 8 of 1 byte | 0.2 ms | 44 to 45 ms |
| 2 of 300, 600 or 1,500 bytes | 0.2 ms | 44 ms |

The guess was that two equal segments above 536 bytes would count as full-sized. They did not help, and they would put a padded `100 Continue` before every response, which several clients
mishandle. A duplicate or out-of-order segment would force an answer, but a socket cannot send one without privileges. So a write of a client that is not reading waits for one delayed ACK.
That client is not waiting for its response either. The connection from a gateway is not probed.

## The HTTP/2 connection window is above the documented range

`net/http` documents `MaxReceiveBufferPerConnection` as below 4 MiB, and accepts up to 2 GiB. Plenum sets 32 MiB, which is 256 KiB for each of 128 streams, so that uploads which wait for
memory cannot block the others.

| Option | Why not |
|---|---|
| 4 MiB for the connection | Sixteen waiting uploads would block all others. [http2.md](http2.md) met that with four. |
| 32 KiB for each stream | An upload would get 1.6 MB/s at a round trip of 20 ms. |
| 16 streams | A screen of 40 tiles would take three round trips. |
| `golang.org/x/net/http2`, which documents the full range | Its server is deprecated. |

The danger is that a release of Go enforces the range, and silently uses 1 MiB. `TestHTTP2ConnectionWindowHasRoomForAllStreams` reads the window from the wire, so that upgrade would fail CI.
