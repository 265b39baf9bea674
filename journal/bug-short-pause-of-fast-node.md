# A short pause of a node with a fast clock admits a late write (open)

**Found by** an independent model tester.

**How it shows.** A node whose clock is 5 s fast pauses for about 245 ms. A proxied PUT times out after 220 ms, its close is lost, and the key is deleted through another node. The object was back after
11 of 16 pauses, after 2 of 8 with a timeout of 250 ms, and after none of 4 with 300 or 400 ms. dc3f611 has the bug too. The parent of 468c47d does not, but refuses healthy copies under skew, which is likelier.

**Cause.** From reading: the clocks of the majority date a version only after a gap of 400 ms between heartbeats. Otherwise the node's own clock dates the DELETE before the pause.

**Why it is open.** No fix has been tried. A pause that the transport has detected could count as such a gap.

**Test.** `TestLateWriteIsRefusedAfterAShortPauseOfANodeWithAFastClock` is expected to fail.
