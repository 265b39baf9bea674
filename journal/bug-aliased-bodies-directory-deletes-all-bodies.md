# A node deleted all body files if `bodies` was listed under another path

**Found by** an independent model tester. `storage.body_directories` named `data/bodies` through a symbolic link. Seconds after a
restart, every node deleted all files there: 383 of 400 objects were lost.

**Cause.** The default directory was disk 1 because of its path string. Under the other path it was formatted as disk 2. At the
next start, disk 1 listed the same files, found no record in them under its own number, and reclaimed them.

**Fix.** `bodies/default_directory.go`.

- A listed directory with the device and inode of the default one is the default one.
- The default directory is identified by its content. With a `DISK-IDENTITY` it is that disk, so directories that were already
  formatted twice open whole under either path. This also covers a body disk that is moved to `data/bodies`, which lost its files in
  the same way. If the identity is lost, the directory is refused.
- A node that had the bug, and was then reconfigured, has files of disk 1 beside an identity. It stays disk 1 while only that disk refers
  to files there. If both do, it is the identity's disk, and the files of disk 1 stay until peers have replaced their records.
- Another name of the data directory or of `index`, `segments`, `blobs` or `spares` is refused. The check in the configuration compares
  strings too, and an index rebuild would have moved those bodies away.
- A second model tester mounted such a moved disk after the start, which had taken the empty mount point for disk 1; the tiles written since were
  unreadable after a restart. Once a disk has been at `data/bodies`, an empty directory there now counts as a missing disk, as it does elsewhere.

Refusing a default directory with an identity would have been shorter, but no affected node would have started again.

**Tests.** `internal/store/body_aliases_test.go`; each fails without the fix.

**Cost.** Two `stat` calls for each body directory, and one more listing of `bodies`, at a start.
