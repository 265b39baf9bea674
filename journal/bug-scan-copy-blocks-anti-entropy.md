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
