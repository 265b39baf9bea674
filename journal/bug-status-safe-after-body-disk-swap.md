# Status said "Safe" for up to a minute after a body disk was replaced

**Found by** an independent model tester.

**How it showed.** A script replaced a body disk of each of three idle nodes, and waited 10 s and for "Safe" in between. Of 40 objects, 20 were lost.

**Cause.** Only the check of each minute, or a write, read the disk's identity. A lazy unmount causes no inotify event while files are open.

**Fix.** The node compares the device and inode of each body directory every second, and checks the disk when they change.

**Test.** `TestReplacedBodyDirectoryIsNoticedBeforeThePeriodicCheck` in `internal/store`.

**Cost.** One `stat` a second for each directory. A brief unmount is now noticed, so it starts a copy-back. It also [stopped a store](bug-brief-unmount-stops-store.md) that had no other body disk.
