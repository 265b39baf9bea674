# The copy of one scan stopped anti-entropy

**Found by** an independent model tester. A node missed 30 tiles while it copied a scan, and lacked them five minutes later.

**Cause.** One pass runs at a time, and it copies blobs inline. Any long copy, also of tiles, hid later divergence.

**Fix.** While a pass runs, a *side pass* starts every 10 s with the next fast donor. It covers the versions written since the pass began. It hands records with blobs to at most four
background copies; at first it skipped them, so a missed multipart object waited for the end of the long pass.
If the pass has fetched no tile for 10 s, because it waits for a scan or a hung peer, the side pass covers the older versions without blobs too.

**Rejected:** a queue for blobs. It would not help during a long copy of tiles, and the time of verification and the meters would have to follow the queue.

**Tests:** `TestTilesAreFoundDuringLongPass` and `TestMultipartObjectIsFoundDuringLongPass`.

**Cost:** one more comparison every 10 s during a catch-up. A scan that is missed meanwhile shares the rate of the long pass, and waits while four
copies run. The end of the long pass cancels those, and the next pass reads their unfinished blobs again.

**A pause during the long pass.** One run still lacked objects 320 s after a pause. In virtual time, with a backlog of 48 MiB at 64 KiB/s, a pause of 90 s delayed a missed multipart object
from 65 s to 790 s. The pause fails the pass, so what was missed meanwhile is part of the next pass's backlog, which the node copies at the throttled rate. The objects arrived in all 12 variants, and nothing was changed.

The delay shrinks as the rate rises, and the default floor is 32 MiB/s. These are the seconds until a missed tile arrived beside a backlog of 9,000 tiles of 16 KiB, on three nodes, in one run each:

| KiB/s | 64 | 128 | 256 | 512 |
|---|--:|--:|--:|--:|
| Without a pause | 2,235 | 25 | 15 | 20 |
| After a pause of 90 s | 1,690 | 510 | 120 | 60 |

At 64 KiB/s the side passes do not help at all. Probably they time out behind the fetches of the long pass, which take over 30 s at that rate.
