# The manual contradicted itself in twenty places

**Found by** an independent model tester, who compared the pages of 4560ac0 with each other and with the requirements.

**Cause.** A promise and its limits were on different pages, and some figures had outlived their configuration.

| Subject | Resolution |
|---|---|
| [Truncated files](bug-truncated-part-not-found.md), [copied body disks](bug-partial-copy-votes-for-missing-bodies.md), [507 for a read](bug-read-gets-507.md), [the rolling restart](bug-procedures-fail-as-written.md), [corrupt frames](bug-verify-passes-incomplete-backup.md) | The code or the procedure was fixed. |
| [Rollbacks](bug-unseen-rollback-loses-objects.md), [abandoned writes](bug-lost-close-behind-proxy.md), [refused writes in available mode](bug-available-mode-serves-refused-write.md), [aborted downloads](bug-pause-truncates-proxied-get.md), [a reboot beside three dead nodes](bug-one-reboot-beside-dead-nodes.md), [overload](bug-overloaded-read-waits-too-long.md) | What remains is a known issue in the README. |
| The times of a failover, a drain, the scrub and a disconnect; retired root keys; a node that starts alone; unmounted disks; the settings in an export; the number of health checks | The text was corrected. |
| Runs that missed their limits, `GOMAXPROCS` in a measurement, and a failed node without clients | The text names them. |

**Test.** None for the corrections of the text. The linked entries have their own.
