# A reload of the proxy drops the last bytes of downloads (open)

**Found by** an independent model tester. One reload ended 5 to 7 of 188 paused downloads up to 32 KiB short. Chromium failed one tile in 25
reloads. The client sees a short body, so no answer is wrong. The configuration of 4560ac0 has it too.

**Cause.** HAProxy 2.6 counts a connection as idle once its response is complete in the output buffer, as in an
[earlier bug](bug-proxy-drops-last-bytes-of-slow-download.md). The previous process closes its idle connections at a reload.

**Failed attempts.** Each used `option idle-close-on-response`, which HAProxy's changelog has from 2.6-dev1. Which 2.4 release has it was not established.
The previous process then serves one more request on each connection, for up to an hour, without health checks or timer ticks.

| Attempt | Truncated of 188 | What else happened, 7 s or more after the reload |
|---|--:|---|
| None | 5 | The previous process had ended, and all 12 writes succeeded. |
| The option in `defaults` | 0 | Writes on kept connections counted as paused, and took 500 ms longer. Of five sequential PUTs of one key through a pool, four got 503. Three of seven writes hung on a node that had frozen 4 s earlier. The same with TLS. |
| Also `use_backend ... if { stopping }` to an `abns@` listener of the new process | 0 | Those writes succeeded. But a PUT that waited for 2 s in the paused previous process got 200 after a DELETE of its key. |
| The option only in the three inner frontends | 2 | The previous process still ran. |

The first fails more requests than the bug, and the second can revive a deleted object. Without ticks, the previous process cannot tell an idle
connection from its own pause, so it must refuse both writes or neither. The third leaves the bug. `hard-stop-after` was not tried, because it also ends long transfers.

**Test.** `TestProxyReloadTruncatesNoDownload` in `test/knownbugs` is expected to fail. It passed with the first attempt.
