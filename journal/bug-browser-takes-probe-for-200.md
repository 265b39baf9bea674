# Chromium got 200 for a write that was never stored

**Found by** an independent model tester. A page completed uploads over plain HTTP while its node was killed. `fetch` resolved with 200, and
a third of the kills lost an object. No release had this bug.

**Cause.** The [probes](bug-lost-close-revives-deleted-object.md) send the start of the status line early. After a FIN, Chromium parses
what it has, and a status line without a code is 200.

**Fix.** The socket has `SO_LINGER` 0 from the first probe until the response is written, so a dying process sends a reset. The tester's
script then lost nothing in 40 kills.

**Alternatives.** A whole `100 Continue` as each probe failed the script: Chromium reports 200 for a FIN after that too.

**Test.** `TestTruncatedStatusLineEndsWithAReset` in `internal/s3/transport`.

**Cost.** Two system calls for each direct HTTP/1.1 write. A TCP tunnel that turns a reset into a FIN [defeated it](bug-tcp-proxy-gives-browser-200.md).
