# Over HTTPS, a write that s3fs had abandoned replaced a later one

**Found by** an independent model tester. DELETEs that had timed out at a paused node removed 15 to 19 of 40 later PUTs.

**Cause.** Python's asyncio closes a TLS connection with `close_notify`, and keeps the socket open for up to 30 s. The node looked only at
TCP, and the client's kernel acknowledged its probe.

**Fix.** After the probe, the node decrypts what has arrived, without blocking, and takes the alert for a disconnect. It keeps up to 64 KiB
of pipelined input for the next request.

**Test.** `TestCloseNotifyWithoutFINIsADisconnect` in `internal/s3/transport`.

**Cost.** One system call for each check of an HTTP/1.1 write with TLS. Like a half-close, an alert that is still in the network when the
acknowledgement arrives, or behind more pipelined input, is not seen.
