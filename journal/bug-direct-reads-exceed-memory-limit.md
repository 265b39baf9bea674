# Cold reads took a node to twice a small `memory_limit`

**Found by** an independent model tester: 557 and 680 MiB with a limit of 320 MiB and eight body directories.

**Cause.** Each direct read mapped a huge page of 2 MiB outside the Go heap, and each disk runs up to 32 reads.

**Fix.** All disks share about 32 huge pages, and their 64 MiB are subtracted from the limit of the heap. Further reads use a heap buffer of
their own size. Without the subtraction, the node still reached 374 MiB.

**Test.** `TestDirectReadsBeyondTheIdlePagesMapNoMemory` in `internal/store/filecache`.

**Cost.** Beyond 32 concurrent direct reads, buffers are not contiguous, which [some virtual disks](real-disks.md) fill at half the speed. That was not
measured again; [the measurement](fix-costs.md) has cached objects.
