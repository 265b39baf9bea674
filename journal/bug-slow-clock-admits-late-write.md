# A late write revived an object that was deleted through a node with a slow clock

**Found by** an independent model tester, after the [fix for a fast clock](bug-short-pause-of-fast-node.md).

**How it showed.** A proxied PUT timed out after 220 ms in a paused node, and its close was lost. The key was deleted through a node whose clock was 5 s slow.
The object was back after 5 or 6 of 20 pauses, and after all 20 on 4560ac0.

**Cause.** The slow node's logical clock advanced only with its peers' messages, so its versions were up to 200 ms old, and the paused node dated the DELETE before the timeout.

**Fix.** A node whose clock is behind those of a majority samples their time at heartbeats, and advances its logical clock from that sample by its monotonic clock, for at most 400 ms.
The sample never exceeds the time in the reply that it came from, so a step of the node's own clock cannot put it in the future.
A margin in the check itself was not built: it would refuse healthy writes while all clocks agree.

**Test.** `TestLateWriteIsRefusedAfterADeleteThroughANodeWithASlowClock` fails without the fix. `TestDelayedOverwriteSucceedsBesideASlowClockAndAfterItsCorrection` covers healthy writes.
With the fix, the tester's script revived no object in 20 pauses, and its 246 healthy writes succeeded.

**Cost.** One atomic load for each write, and a read of the monotonic clock on a node that has been behind. The check for late writes is unchanged.
The slow node's versions are still early by the travel time of a heartbeat's reply.

## A slow node that started beside stopped nodes

**Found by** another independent model tester. With two slow clocks and two stopped nodes of seven, a slow node that had restarted still let 2 to 10 of up to 25 pauses revive an object.

**Cause.** A peer that had not replied since the start had the offset 0, and so counted as equally slow.

**Fix.** Such a peer counts as having the offset of the peer that has just replied. The sample is still bounded by the time in that reply.

**Test.** `TestLateWriteIsRefusedAfterADeleteThroughASlowNodeThatStartedBesideStoppedNodes` failed in 3 of 4 runs without the fix, and in none of 20 with it. With the fix, the tester's script revived no object in one run.

**Cost.** One lock for each peer at each heartbeat; nothing on the path of a request.

**Still open.** A third independent model tester found that 3 to 5 of 25 pauses still revive an object if the two slow clocks differ (10 before this fix).
From reading, the other slow peer's heartbeat lowers the sample. Giving unheard peers the highest known offset has not been tried, and this case has no test.
