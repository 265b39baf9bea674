# An overloaded read ends later than after one second

Fixed where the CPUs are the limit. Behind slow disks a read can still take up to 2 s.

**Found by** an independent model tester, who compared the manual's "`SlowDown` after 1 s" with its measured viewer p99 of 2.6 s.

**Causes.**

1. A read passes three queues: its window, and the memory of two classes. Each had its own timeout of 1 s.
2. A read that is admitted after almost 1 s then shares the node with a full window, which takes up to another second.
3. A read leaves its window before its body is sent, so on a saturated CPU requests also wait before they reach any queue.

**Fix** of the first: the three queues share one timeout.

**Test.** `TestReadWaitsOneSecondInTotalForItsWindowAndMemory` offers twice the highest rate with memory for eight downloads. Its slowest
read took 2.014 s without the fix, and takes under 1.1 s with it. Over 90% of the highest rate is served.

**Cost.** A read that needs over 1 s in the queues together is refused. Only a read that waits reads the clock. See [fix-costs.md](fix-costs.md).

**Fix** of the other two: a [limit on the reads in progress](overload.md). `TestOverloadedReadEndsAfterOneSecond` was the expected failure of the second.

No fix spares short bursts. A burst that takes its node between 1.1 and 2 s was served whole before, the last reads after a wait of under 1 s. To end
within 1.1 s, they would have to be refused, and until then the node cannot tell that burst from the start of the test's overload.

- *Admit the newest read first.* That test still failed, since a full window alone takes its node 1 s. A stall of 0.9 s at 80% load
  then also refused 868 of 20,000 reads, against none in order of arrival. Rejected.
- *A shorter window, or one that includes the sending:* see [admission.md](admission.md#a-shorter-wait-under-an-overload-of-tile-gets).
