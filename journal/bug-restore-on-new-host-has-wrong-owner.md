# A backup that was restored on a reinstalled host did not start

**Found by** an independent model tester, with the Debian package. The node restarted every second, and blamed another process for its lock.

**Cause.** The package allocates the ID of the user `plenum` on each host, and `cp -a` keeps numeric owners.

**Fix.** The procedure runs `chown`, and a denied lock names the user that must own the directory. A fixed ID in the package was not tried,
since it would not help existing hosts.

**Tests.** `TestBackupOfOneNodeRestoresThatNodeAndTheWholeCluster` in `test/clients` restores a backup that another user owns.
`TestDirectoryOfAnotherUserIsNamedAsTheCause` in `internal/store` has the message.

**Cost.** One pass over the restored inodes.
