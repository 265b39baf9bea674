# A node whose data disk hung kept every uploaded tile in memory

**Found by** an independent model tester. With body disks and a frozen data disk, the node grew by 26 MiB a second, to 2.6 GB after 100 s with a `memory_limit` of 1 GiB.

**Cause.** A sender limits only its calls in flight. After a timeout the commit stayed queued with its bodies, and the queue charges nothing for a body that is in a body file.

**Fix.** The store counts the bodies of queued commits whose calls have ended. From 256 MiB on, it refuses further writes with bodies as overloaded, before it writes them to a body disk.

**Test.** `TestWritesThatTimeOutAtAHungLogHoldBoundedMemory`.

**Cost.** One small allocation and three atomic operations for each write request. Anti-entropy copies the refused writes once the disk works again.
