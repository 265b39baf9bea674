# A read error in a mirror file stopped the store

**Found by** an independent model tester, as a regression of the [mirror files](bug-last-frame-rots-across-power-loss.md#mirror-files).

**Symptom.** One block of `LOG-MIRROR-0` failed reads. The next frame that ended in it stopped the store until a restart.

**Cause.** An overwrite of part of a page reads that page first, and most errors of a mirror stopped the store. The same mistake had other forms: a mirror that could not be created below
an unwritable mount point stopped the store, one that could not be opened stopped a start, its creation waited for descriptors, and up to 32 MiB of mirrors stayed allocated on an exhausted disk.

**Fix.** An error of a mirror is logged, at most once a minute, and the file is removed; a later commit creates another. A start ignores an unreadable one. None is created while the
segment's path is absent. A commit removes both while the disk lacks space.

**Tests.** `TestFailureOfAMirrorDoesNotAffectTheStore`, `TestStoreStartsWithAnInaccessibleMirror` and `TestExhaustedDiskReleasesTheMirrors`. The first replaces a test that expected the stop.

**Cost.** A frame whose mirror fails has no copy, nor has the last frame of an exhausted disk. One `stat` for each new mirror file.
