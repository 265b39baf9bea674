# The earlier testers' reproduction scripts

Before 993034b, independent testers wrote a script for each bug that they found: 87 that start their own cluster, and five that check a client. They are not in the repository.
Recovery, the gateway and the byte path have been rewritten since, so a model that wrote none of that code ran all of them again, on the program of cd7384f and on busy CPUs.

A script whose set-up no longer works was not judged by its replacement alone. The tester made the smallest change that today's manual requires, kept its faults and its check, and ran that copy.

| Result | Scripts |
|---|--:|
| Passes unchanged | 75 |
| Its set-up is outdated. The adapted copy passes, and the repository has a replacement. | 13 |
| Fails, as at 993034b, and is a limit of the [fault model](../docs/consistency.md#fault-model) | 3 |
| Fails because of a defect in the client, s5cmd | 1 |

A second run, of 1595240, had the 67 passing scripts outside the area of limits, and 20 of the adapted copies. All passed. Three of the copies first timed out waiting for `Healthy`, probably because the shared disk
was less than 10% free, and passed on another file system.

## Pass unchanged

| Area | Scripts |
|---|---|
| Access, history, limits, quorum, storage | All 41 |
| Clients | 7 of 8 |
| Operator | `data-backup-refers-to-punched-bodies`, `hung-disk-counts-as-tolerance` |
| Recovery | `large-object-blocks-recovery`, `open-upload-blocks-recovery-of-full-node`, `scan-with-intact-parts-is-never-repaired`, `suspect-mark-revives-deleted-objects`, `tolerance-ignores-damage-marks` |
| Repair | `hung-peer-blocks-recovery-from-backup`, `listing-hangs-on-tentative-tombstones`, `reupload-starves-tombstone-takeover` |
| Viewers | 13 of 16 |
| Checks of clients | `acl-round-trip`, `invalid-range-without-object-size`, `multipart-last-modified-hides-change`, `sparse-array-without-list-right` |

Ten scripts start HAProxy. Nine of them pass with the configuration of 993034b, and are counted above. All ten pass with `plenum gateway` in its place:
`proxy-truncates-slow-downloads`, `proxy-repeats-refusal-for-next-upload`, `browser-accepts-truncated-tile`, `burst-collapses-proxy`, `busy-disks-truncate-proxied-ranges`, `host-reboot-hangs-viewers`,
`pause-truncates-proxied-get`, `proxy-does-not-retry-preflights`, `proxy-truncates-slow-download` and `restart-truncates-scan-download`.
The gateway hashes keys, so the script of a reboot ran seven times, once for each node. Chromium had no failed fetch in 4,985, during 42 kills. The seven downloads of the last script may miss the node that it stops, so `TestDownloadsResumeOnAnotherNode` is the better evidence there.

## Outdated set-up

| Script | Change in the copy | Replacement | As strict? |
|---|---|---|---|
| `backup-from-before-rollback-discards-writes`, `one-restored-backup-overrules-cluster` | Runs the next command of status: `vouch --accept-loss`, and later `history join` | `TestBackupOfADiscardedHistoryOverrulesNoCluster` | Yes, for their default modes. It has 20 keys instead of 100, three ways to restore, and reads through every node. |
| `drop-pass-compares-with-stale-disk` | `vouch --accept-loss` | `TestOneCurrentDiskKeepsDeletedObjectsDeleted` | Yes. It makes one attempt instead of three, but no node may serve before the command, which ends the race. |
| `purged-tombstone-revives-deleted-object` | The same | `TestOldTombstonesReviveNoObjectBesideACurrentDisk` | Yes |
| `majority-loss-not-reported` | The same; the report is checked before the command | `TestMinorityOfWitnessesReportsTheLossOfAllDisks` | Stricter: every node must report and refuse. |
| `vouch-for-old-disks-revives-deleted-objects` | `history reset` on the current disk | `TestCurrentDiskThatReturnsAfterAVouchForOldOnesServesNoDeletedObject` | Stricter, in the same way |
| `verify-passes-incomplete-backup` | `vouch --accept-loss` | `TestVerifyReportsEveryIncompleteCopyOfACompactingStore`, `TestVerifyAndExportFailOnCopyThatLacksItsLastSegment` | Yes |
| `cluster-restore-reproposes-every-object` | The same | `TestRestoredClusterCommitsItsRecordsInBatches` | It tests the cause, not the time of a listing. In the copy a page took 12 ms, and 17 ms before the restore. |
| `abort-after-upgrade-keeps-object` | Upgrades all nodes together, since 4560ac0 no longer runs beside this release | `TestAbortFailsAfterAnEarlierReleaseHasStoredOnlyTheObject` | Yes, with planted records |
| `index-panic-after-upgrade` | The same, from 342780c | `TestUpgradeRemovesTheSingleDeletesOnWhichPebblePanics` | Stricter about the cause, but [with synthetic tables](changed-tests.md#a-sixth-review-to-9fce324). The copy has the real ones. |
| `tensorstore-writers-lose-chunks` | A longer timeout; it takes 220 s | `TestTensorStoreWithDefaultsKeepsAllChunksIn300RacesWithErasures` | [Reviewed before](changed-tests.md#reproductions-whose-set-up-no-longer-works) |
| `upgrade-keeps-misparsed-settings` | A pause of 90 s instead of the wait for an expiry | `earlier_settings_test.go` | Reviewed before |
| `burst-collapses-proxy` | The gateway, which offers HTTP/2 | `TestBurstFailsNoReadBehindTheGatewayWithNodeTLS` | Reviewed before. In the copy none of 46,710 GETs failed, and the slowest took 2.4 s. |

## Fail

The first three also fail with the program of 993034b.

| Script | Why no store can pass | Test of the safest behavior |
|---|---|---|
| `memory-snapshot-outvotes-paused-peer` | No reachable peer saw the writes that the snapshot lacks, and the script does not run `plenum recover`. | `TestRollbackThatNoReachablePeerHasSeenLosesNoWrite` |
| `unseen-rollback-loses-objects` | It vouches for a restored disk, which status tells the operator not to do. | The same |
| `one-reboot-beside-dead-nodes` | The four survivors have the same state if the rebooted disk has lost a write. No answer is wrong. | `TestRebootBesideThreeDeadNodesCannotBeToldFromARollback` |
| `sync-delete-during-outage` | s5cmd 2.3.0 takes a 503 for an empty listing. It is no limit of the fault model, and was a known bug at 993034b. | None. [The manual](../docs/clients.md#s5cmd) forbids that command, and names two safe ones. |
