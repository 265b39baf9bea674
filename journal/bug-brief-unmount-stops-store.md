# A brief unmount of the only body disk stopped the store until a restart

**Found by** an independent model tester. It was a regression of the [poll of body directories](bug-status-safe-after-body-disk-swap.md).

**How it showed.** Two of three idle nodes lacked their only body disk for 2 s each. GETs got 503 until the nodes were restarted.

**Cause.** A check or a write that found no usable disk stopped the store, whether the disks had failed or were only absent.

**Fix.** The store stops only if all its body disks have failed. While one is missing and none is usable, it refuses bodies and blobs as with full disks, and their records
count as lost. A mount starts the blob check at once, and one that must wait for earlier writes is repeated every second.

**Test.** `TestStoreContinuesWhenItsOnlyBodyDiskReturns` in `internal/store`.

**Cost.** None, apart from a [wrong status code](bug-missing-body-disk-counts-as-full.md), which is fixed.
