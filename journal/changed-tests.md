# A second review of changed tests

A model that wrote none of these changes checked each test that was changed or deleted from 99de4b0 to c544345, and some from before. It follows
[the first review](loosened-tests.md). "Run" means that it ran the earlier form, or a mutation of the code; the other verdicts come from reading.

## Less strict than before

| Test | Finding | Result |
|---|---|---|
| `TestBurstFailsNoReadBehindTheProxyWithNodeTLS` (run) | Not wrong. Its two replacements count connections to a mock, with every timeout disabled. | Restored, with its known issue |
| `TestOneOfTwoCompletionsWithDifferentPartsSucceeds` | The 404 was wrong for a Complete that had sent its object. But any 503 passed. | Only that 503 passes, and only after the object was sent. |
| `TestSlowCopyStartsItsResponseBeforeItEnds` | It lost its limit of 5 s, and required no space after the status. | It requires the first space, due after 6 s, within 15 s. |
| `TestUpgradeRemovesTheSingleDeletesOnWhichPebblePanics` | The corrupt case missed the scan. Its repair left no case with version keys. | It has both key spaces. |
| `TestWritesAreRefusedInOrderAsSpaceRunsOut` (run) | It required [a bug](bug-deletes-on-full-disk-deadlock.md). The new form passes without the new limit for deletes. | `TestDeletesAreRefusedOnlyBelowTheirLimit` fails without it. |
| `TestLatencyStaysNearItsBaselineDuringCatchUp` (run) | Not wrong: 0.2.0 met both the latency and 60,000 records/s. The code now reaches 25,000 to 50,000, and the test requires 22,500. | Not restored. No promise names that rate; it is [a cost](bug-catch-up-harms-viewers.md). |
| The tests of [unread HTTP/2 responses](bug-http2-unread-responses-exhaust-memory.md) (run) | They have one connection, raise the total themselves and reset no stream, unlike the tester's script. | `TestUnreadResponsesOfManyConnectionsAreBounded` has many, with resets. It bounds connections and streams, not bytes. |

**The burst.** In eight runs on four busy cores no steady viewer got a 5xx, which is all that the earlier form asserted. But in six of them 13 to 489 GETs
got 408 or timed out, and the slowest took 27 s. The 408s [came from the load generator](bug-bench-counts-408-of-unused-connection.md). The restored test counts every error.

## The earlier form was wrong, and the new one is as strict

| Test | Why |
|---|---|
| `TestHistoryThatAnEarlierReleaseDiscardedStaysDiscarded` (run) | The earlier form still fails, but no release has incarnations from the clock without forks. The new form has counters. It omits the time before the upgrade's recoveries; see below. |
| `TestOpenDoesNotWaitForTheBlobFilesOfCurrentDisks` (deleted), `TestOpenChecksBodyFilesConcurrently`, `TestStartFindsMissingFilesAtOnceAndSpreadsTheChecksOfSizes` | They required votes for unchecked files, against P7. The time limit and the bound on checks of blobs remain. |
| `TestVerifyReportsTornCommitAndUnfinishedRecovery` | It called a flipped bit a torn commit. It now has both cases. |
| `TestRefusalOfOneDeleteDoesNotHideTheUnknownOutcomeOfOthers`, `TestRulesAddNoMessageToAPutOrGet`, `TestUploadsLeaveBoundedChunksInAHungDisk`, `TestFullBodyDisksRefuseOnlyNewLargeBodies`, `TestContentWithACorruptExt4InodeIsRepaired`, `TestRecoveryTakesNoMarksForBodiesThatAnotherDonorHas`, `TestCatchUpCopiesNewestRangesFirstFromAllDonors`, `TestReproposalInFlightAfterVouchReplacesNoWrite` | Each had a race in its set-up. The assertions are the same. |
| `TestAdmittedBurstOfLargeTilesIsStored` | Retries hid early refusals. Each PUT is sent once, and a refused one must be absent, and succeed later. |
| `TestFailedFileOperation` | It skipped a case whose call did not occur, and now repeats it. After ten runs it only logs that, as the skip did. |

## As strict or stricter

| Test or file | Change |
|---|---|
| `TestReproposalAfterVouchWithoutPurgeReplacesNoWrite`, `TestWriteWhoseCloseIsLostBeforeTheProxyStaysAbandoned`, both `TestJavaClient*` (all run) | Rewritten with their fixes. The earlier forms pass too, without their marks. The new Java tests wait until the client has read the first probes; [a slower client](bug-second-continue-hangs-java-client.md) has an expected failure. |
| `TestMarkOfAFullNodeOutlastsTheRestoreOfTheOnlyHolder`, `TestLastFrameThatRotsAcrossAPowerLossHidesNoWrite`, `TestStartDoesNotWaitForADiskThatHangsOnLookups`, `TestShortOlderBodyFileIsNoVoteAtStart`, `TestAcknowledgedWriteWithLostAndDamagedCopiesIsNotReverted` | A wait less, or an assertion or a case more |
| `TestCorruptIndexHealsWithoutRestart`, `TestProxyWithoutAMasterProcessSurvivesAReload`, `test/harness/binary.go` | Only code was moved. |
| `TestBrowserCacheHidesNoOverwrite` | Its `no-cache` was a bug. It requires `no-store`, and has a case more. |
| `test/clients/drain_test.go` | Only new tests |
| `.ci/run` | More tools and packages. The one further test that the race run skips is new, and runs without the detector. |
| `scripts/check-safeguards.sh` (run) | No patch was removed. Each of the six changed ones still fails a test. |

## Forks and upgrades

| Test | Change |
|---|---|
| All that imitate an earlier release | A node whose clock is before 1970 receives and stores no fork. Before, it stored its own, and a filter on the messages passed some. |
| `TestHistoryThatAnEarlierReleaseDiscardedStaysDiscarded` | It writes during a simultaneous upgrade again. The first write may get 503, because no node votes until a majority has recorded its incarnation. |
| `TestDiscardedHistoryStaysDiscardedWhileAnUpgradeWaitsForAMember` | It also delays the recovery. Its first scenario, a restore before any upgrade, [has no fix](bug-downgrade-discarded-history-returns.md) and is a separate expected failure. |

## Remainders in the journal

These broke a promise without a known issue. Each now has one, and an expected failure.

| Entry | Test |
|---|---|
| [A restore of the cluster with slow clocks](bug-backup-from-before-rollback-discards-writes.md) loses later writes | `TestDiscardedHistoryStaysDiscardedAfterARestoreWithSlowClocks` |
| [A discarded backup](bug-earlier-release-discarded-history-returns.md) returns before the upgrade's recoveries | `TestDiscardedHistoryStaysDiscardedWhileAnUpgradeWaitsForAMember` |
| [Two damaged copies and two unseen rollbacks](bug-power-loss-with-two-dead-disks-hides-object.md) give the older version | `TestWriteThatIsDamagedTwiceAndRolledBackTwiceIsNotReverted` |
| [A long pass](bug-scan-copy-blocks-anti-entropy.md) delays every multipart object | `TestMultipartObjectIsFoundDuringLongPass` |

The first two pass without their trigger. A [slow donor](bug-slow-peer-blocks-catch-up.md) breaks no promise: with 8 s for each of its replies, 2,000 scattered keys among 400,000
arrived in 10.5 s of virtual time. A [hung peer](bug-hung-peer-blocks-recovery-from-backup.md) costs a bounded time. One small remainder was not tested: the slower Java client.

## A third review, from dc3f611

A model that wrote none of these changes read every change to an existing test from dc3f611 to 87c490a. No script, safeguard or seed was changed.

| Less strict | Finding | Result |
|---|---|---|
| `TestDiscardedHistoryStaysDiscardedAfterARestoreWithSlowClocks` (run) | It followed the advice of the status, and now erases the disk. After a power loss the status advises a vouch, and in one of its six cases that brings the discarded object back. | `TestAdvisedVouchRevivesNoHistoryAfterARestoreWithSlowClocks`, whose bug is [fixed](bug-advised-vouch-revives-history.md) |
| `TestOverwriteSucceedsAfterAPauseOfABusyProxy` (run) | It sent one PUT after 1 s, and then repeated it for up to three minutes. | Restored, with its known issue |
| `TestFailedSyncStopsTheStoreAndForcesRecovery` (run) | It counted only the log's syncs after the failure. | It counts all but a mirror's. |
| `TestSecondRestartDuringUpgradeNeedsOnlyAMajority` (run) | A read replaced the assertion that the node votes. | It has both. |
| `TestStoreIsReopenedWithoutTheDiskAtTheDefaultBodyDirectory` (deleted) | This expected failure required a store without the disk. Its replacement requires one when the disk returns. | Not restored: the known issue was the need for a restart. |
| `TestHungDiskDelaysNoReclaimOrCheckOfOtherDisks` | It counted the records of the hung disk as damaged. | Restored when that fix was undone. The fix's own tests are expected failures now. |

| As strict or stricter | Change |
|---|---|
| `TestRemovedRuleDeletesAtMost4000Objects` (deleted) | Its replacement allows no deleted object. |
| `TestCompletionRacesLeaveAWholeObject` | An Abort that loses must fail, which it did not. |
| `TestExpiryOfLargeScansUsesSmallBatches`, `TestForegroundWriteOvertakesBackgroundWrites`, `CorruptContent` | They leave out the new intent records or mirror files. |
| `TestCorruptKeyInTheLastFrameOfAllHoldersHidesNoWrite` | The mirror stays intact, which is the fix. A frame without one is a new expected failure. |
| `TestMemberAtEarlierReleaseOverrulesVouch`, `TestHistoryOfEarlierUpgradeReturnsBeforeAnyNodeIsUpgraded` | They run the handshakes that real nodes always make. |
| `TestOverwriteDoesNotEndASlowDownloadFromAPeer` | It has blobs and a second overwrite, but waits until all peers have the lease. |
| `TestMarkAheadOfTheClockHidesNoDiscardedBackup`, `TestRestoreSoonAfterUpgradeKeepsTheCheckpointBehindTheClock` | Their field `VoterMark` is gone. The first now runs a cluster, and `TestRestoreSoonAfterUpgradeRevivesNoHistory` does so for the second. |
| The tests of a paused proxy in `test/knownbugs` (run) | They use the shipped threads and window, and wait until the proxy has stopped. |
| `TestOnlyADeviceErrorOfAMirrorStopsTheStore` (deleted) | It required a bug. Its replacement has more errors and operations, and none may stop the store. |
| The others | A mark was removed, a case was added, or code was moved. |

## A fourth review, from 87c490a

A model that wrote none of these changes read every change to a test from 87c490a to 22d0740. Apart from the two below, they add tests, add one assertion, or remove a mark.

Commits 21f97a0 and 22d0740 deleted one test and marked one case, because both were said to contradict `TestRefusedWriteDoesNotWaitLongForAStalledNode`.

| Test | Verdict | Result |
|---|---|---|
| `TestWriteBesideAFullDiskWaitsOnlyForAMemberThatAnswersHeartbeats` (deleted; run) | The claim holds for its first half. Both tests hold a write to one node beside a full one; one requires a 503 within 2 s, and the other a success after 3 s. A wait of 10 s fails the older test. The second half contradicts nothing. | Restored. The first half is an expected failure, since it shows the known issue for a plain PUT. |
| `TestWriteWaitsForASlowVoteAfterAFailedCopy`, with a full disk and 3 s (run) | The claim does not hold strictly. Its record has blobs, and a wait of 10 s only for those passes it and the older test. | The mark stays, because the bug is open. [The journal](bug-complete-ignores-late-majority.md) is corrected. |

### Reproductions whose set-up no longer works

Five of the testers' scripts end in their set-up. The reviewer, who wrote none of the fixes, ran a copy of each with only the change named here. Each copy passes, that of the burst since the fix of the generator's 408s.

| Bug | Why the set-up fails, and the change | Replacement |
|---|---|---|
| [TensorStore](bug-tensorstore-writers-lose-chunks.md) | Its 300 races in sequence take 232 s, against 6 s at 4560ac0, which lost 115 chunks. A longer timeout. | The earlier test forces one order of the requests. `TestTensorStoreWithDefaultsKeepsAllChunksIn300RacesWithErasures` is new, and fails without the fix. Neither bounds the time, which is a cost of the fix. |
| [A vouch for old disks](bug-vouch-for-old-disks-revives-deleted-objects.md) | It waits for votes, but all nodes answer 503 and report a possible loss until a second vouch. That vouch; the copy fails on 4560ac0. | `TestCurrentDiskOverrulesVouchForStaleDisks` is stricter: it also checks the time before the second vouch, the report, and later writes. |
| [Misread settings](bug-upgrade-keeps-misparsed-settings.md) | It waits for an expiry by the rule that is now suspended. A pause of 90 s; the copy fails on 4560ac0. | The tests in `earlier_settings_test.go` are as strict, and fail without either half of the fix. They plant the records that 0.2.0 stores. |
| [Unread HTTP/2 responses](bug-http2-unread-responses-exhaust-memory.md) | The node closes a connection while the script sends. It ignores that error. | The earlier tests bound no bytes. `TestUnreadHTTP2ResponsesTakeBoundedMemory` is new, and applies the script's limit to the peak: 1,774 MiB, and over 4,096 at 4560ac0. |
| [A burst](bug-burst-collapses-proxy.md) | It needs HTTP/2, which the proxy no longer offers. HTTP/1.1, with as many viewers or as many concurrent requests. | `TestBurstFailsNoReadBehindTheProxyWithNodeTLS` has the second load, but may fail, as a known issue. `TestBurstReusesItsConnectionsBehindTheProxyWithNodeTLS` must pass. The mode with plain nodes was a control. |

The two new tests are the reviewer's own. An independent model tester checked them, and one more change:

| Test | Verdict |
|---|---|
| `TestGapInLogMakesDiskStaleUntilCleared`, which also corrupts a mirror file | As strict. |
| `TestTensorStoreWithDefaultsKeepsAllChunksIn300RacesWithErasures` | Equally sensitive: on 4560ac0 it loses 178 and 196 chunks, and the original script 182. But it races only shards older than 5 s. The original passes with a longer timeout, in 253 s. |
| `TestUnreadHTTP2ResponsesTakeBoundedMemory` | Its bound is stricter, and it fails on 4560ac0. It drops the script's hold of 30 s. It asserted the peak after each batch but only logged the final one, which it now asserts too. |
| `TestSlowRequestsSucceedInAnUnchangedBucket`, after the [fix for a late DeleteBucket](bug-late-delete-bucket-after-create.md) | Less strict: no test failed any more without the `phaseMarked` guard in `changeBucket`. The guard is needed, so a model developer added `TestSlowWriteCancelsALaterMark` and `TestDeleteBucketThroughANodeWithAFastClockIsNotOvertakenByItsOwnMark`, which both fail without it. The test now delays the listing by 250 ms instead of 1 s, which [gets one 503](bug-refused-delete-bucket-stalls-viewers.md). No tester has checked these later changes. |

A second independent model tester found `TestSlowRequestsSucceedInAnUnchangedBucket` still less strict, since it delays the listing by 250 ms instead of 1 s.
`TestDeleteBucketWithSlowListingsSucceedsAtOnce` keeps the strict form as an expected failure. That tester found the other tests that changed with the fixes of
DeleteBucket, slow clocks, the copy round, the restart loop and `plenum bench` as strict as before.

### Tests of the refusal of a discarded history

An independent model tester checked these changes too.

| Test | Verdict |
|---|---|
| `TestAdvisedVouchRevivesNoHistoryAfterARestoreWithSlowClocks`, `TestDiscardedBackupIsRefusedAfterADiskWasReplacedAtTheUpgrade` | Stricter. Both fail with `internal/recovery` reverted. |
| `TestProcedureEndsTheRefusalAfterValidBackupsMergedDiscardedForks` | It also passes on the old code, since that fix changed only the manual. Its final checks are stronger. |
| `fork_test.go` | Equivalent. |

## A fifth review, from 993034b

A model that wrote no product code read the diff of each test that was changed or deleted for the recovery by histories and for the gateway.
It asked of each whether its faults and its check of the answers were unchanged. The store's owner reviewed that tester's own change.

### Less strict than before

| Test | Finding | Result |
|---|---|---|
| `TestCurrentDiskOverrulesVouchForStaleDisks`, `TestReproposalAfterVouchWithoutPurgeReplacesNoWrite`, and the test of the returning member's report | They no longer required that service stops when an absent member proves a rollback. The code had lost that too: the others kept serving deleted objects, and status told the only current disk to join them. | Fixed in the product: a fork names the absent members. The checks are back, and the recovery seeds draw the case. |
| `TestBurstFailsNoReadBehindTheGatewayWithNodeTLS` | Its burst was capped at 9,000 connections in the commit that removed its expected failure. | The cap is now the gateway's own connection limit, and the manual says what happens above it. Its owner's runs stayed below that limit. |
| `TestCorruptFailedWriteBlocksNothing`, `TestSuspectMarksOfMinorityWriteClearAfterPowerLoss`, `TestResolveDamage`, `TestReadDuringDamageRepairCanBeRetried` | With two or three nodes, a damaged failed write now blocks its key after a power loss. | Accepted. Those disks equal the disks after an acknowledged write and [one unseen rollback](bug-unseen-rollback-loses-objects.md), and the fault model says so. |
| `TestSeeds` (run) | The same change made 3 of 45 runs of seed 28 wait for convergence. | Only after a cold start beside one faulty disk less than a majority, a key with a failed write may get 500, and an operator reverts it. The checker still fails if that loses an acknowledged write. The excuse does not end with the revert. |
| Three tests that a backup from during an upgrade stays valid, two of them expected failures | They now require `history join`. | Accepted, but that is a withdrawn promise and no fix. No answer is wrong, and nothing is deleted. |
| `TestBackupOfDiscardedHistoryDoesNotOverruleTheCluster` | The refused node answers 503, where it served through its peers. | Accepted: conflicting nodes exchange nothing. |
| `test/cluster/restore_test.go`, which replaces six reproductions that used the old commands | Each keeps the faults and the answers of its script's default mode, with fewer keys, and the raced one makes one attempt. Two modes have no process test: a discarded backup without a purge, and four of seven nodes restored together. | Accepted. The recovery seeds draw both. |
| `TestSlowCopyThatFailsAbortsItsResponse` | It allows the start of an error document, but fixes the end of the body and still requires the aborted read. | Accepted by a second tester, who also read the changes to the tests of the root key, the browser cache, the release of each operation and `FuzzParseRequest`. |
| `TestGatewayWaitsForSlowResponses` | A slow listing may be sent twice instead of once. The other reads may be sent twice instead of three times. | Accepted |

### The same faults and checks

| Tests | What changed |
|---|---|
| The restores, forks, upgrades and lost majorities in `test/interleaving`, `internal/repair` and `test/clients` | Only the operator's commands. Most now require the exact set of commands, and the real handshake always runs. A known loss needs `vouch --accept-loss` before service, and a write after a mistaken vouch needs an import from the quarantine. |
| The expected failures for a rotten key, a mirror, slow clocks, earlier releases, a vouch that drops a copy, a refused write in available mode, a delayed erasure and hung disks | The mark is gone. The test of the dropped copy reads it back after an import. One test of an earlier release now starts two nodes under this release, where it had only corrected their clocks, which was the earlier way to imitate that. |
| `TestFailedWriteOnDeadDisksHidesNoObjectAfterAPowerLoss` | With three dead disks it requires 500 first, and the old check after the revert. |
| The other tests of the HAProxy configuration | They run through the gateway. Those that expected an aborted body or a 502 require success. Those of HAProxy's own queue, clock and worker account went with it. |
| The fault "reboot all with one dead member" | It waits for the new advice, keeps its refusal check and its vouch, and adds a resumption without an operator. |
| Two tests of corrupt tables in the upgrade from 0.2.0 | No compaction reads those tables any more, so the old fault cannot occur. The test asserts that, and flips the bit for any other reader instead. |
| The tests of a log sync without space, an unmounted data disk and copied body files on Btrfs | The mark is gone, and they check more. Two tests of a hung disk had required the lock that was the bug. |
| Tests that build log frames, the purged history of the damage sweep, and the test of a rebuild after `verify` | Only their set-up |
| The test of the rolling restart | It checks `plenum wait` and the earlier shell loop on the same cases. |
| Two new tests of a refusal | They watch it for 33 s instead of 63 s. The sixth review found that less strict. |
| Every remaining expected failure | It must now show its symptom. |
| Two tests of a rotation of the root key | They had required the cause of a bug: that one node accepts a new value alone. |
| `TestUncontendedWritesTakeTwoRoundTripsAndOneSync` | It counts the rounds of each write instead of their total, and bounds the new background rounds. |

### Moved to the fault model

In each of these the disks equal those of a run in which the other answer is right, so no store can pass the old test. The new one keeps the faults.

| Old test | The new one requires |
|---|---|
| `TestRollbackThatNoReachablePeerHasSeenHidesNoWrite`, and its script | Refusal without a vouch, and the write's return with its holder |
| `TestWriteThatIsDamagedTwiceAndRolledBackTwiceIsNotReverted` | 500 if one of the rollbacks is seen |
| The script with one reboot beside three dead nodes | Refusal, since that reboot can hide a rollback |

The unit tests of clock incarnations, evicted forks and the acknowledgment of a loss were deleted with their code.

## A sixth review, to 9fce324

A model that wrote none of these changes read those that the fifth review had left out or had written itself, and every change to an
existing test since 9c5a096. It ran nothing and changed no test, so each gap below is open.

### Less strict than before

| Test | Finding | Other coverage |
|---|---|---|
| `TestRestoreSeeds` | Its faults and its check of the values are unchanged, but its operator now knows the right history. It joins any restored node whose advice mentions the command, any number of times, even if the backup is from the same history. It may reset after any restore of the cluster. A needless conflict therefore passes. | The recovery seeds join only disks that may be from another history, and each once. |
| `TestRecoverySeeds`, after 4f13b86 | If a witness is from another history, a power loss during the recovery ends the requirement to refuse. That applies to any subset of the hosts, even beside a majority of empty disks, whereas the documented limit needs every host to reboot. The excuse should end only the refusal that rests on the lost witnesses. | Every answer is still compared with the timeline. |
| `TestRecoverySeeds`, after 5a81ed7 | The writes to a bare majority before a restore or a wipe have no duplicated messages, and that majority converges first. This narrows the faults, and is justified, since a duplicate falsified the model of the disks. | The power cut of the cluster keeps both. |
| The reproduction script of a host's hard reboot | It always reboots node 3, which HAProxy's round robin gave requests of each kind. The gateway hashes the script's three paths, so that node may have no request of a kind, or none at all. Its pass proves little until it reboots each node or uses many keys. | `TestGatewayMovesEveryKindOfReadOffAFrozenNode` and `TestGatewayResumesAScanWhosePacketsAreLost`, neither of which reboots a host |
| The reproduction script of a stop during a download | It has 28 hashed downloads instead of one for each node, and does not check that the stopped node serves one. A given set of node addresses misses it with a probability of about 1%. It also no longer downloads the plain URL. | |
| `TestTableCorruptedDuringTheUpgradeCompactionCausesNoPanic` and `TestUpgradeRemovesTheSingleDeletesOnWhichPebblePanics`, as replacements of the script that upgraded one node from 0.2.0 | They are stricter about the cause: the table with single deletes must be gone, no compaction may have read its middle blocks, and the records must survive. But their tables are synthetic, and the bit flips before or during the start. The script had tables from the real 0.2.0, and flipped the bit in a serving process before further compactions. The first test also recognizes a compaction by a function's name, and would now pass if Pebble renamed it. | The fixture of 0.2.0 opens, without a flipped bit. The script could upgrade all nodes together. |
| `TestAbsentMemberStopsMembersThatResumedFromOldDisks`, after 67572c2 | It no longer requires that the report of a loss ends after the decision, or that the kept node lists a conflict. It does require the exact command after the absent member is kept. The final values are unchanged. | The tests that call `overruleVouch` check both. |
| That test and `TestKnownLossStopsServiceUntilItIsAccepted` | They watch a refusal for 33 s instead of 63 s. The longest timeout of a recovery is not 30 s, but the 60 s of a lagging member. | No member in these tests lags by the necessary 10,000 records. |

### As strict or stricter

| Tests | What changed |
|---|---|
| `TestRecoverySeeds`, otherwise | It varies `max_unseen_rollbacks`, allows one join for each member, and has one more kind of incident. In that one the operator stops a whole side before the first join; `TestJoiningDiskTakesNoForkOfTheSideThatItLeaves` has the other order. |
| `TestRestoreSeeds`, after 6a71866 | That commit added a wait before `vouch --accept-loss`. 9a57dc6 fixed the product and removed the wait. |
| The other eight reproduction scripts | They start the gateway, with the same faults and checks. Those with one key now concentrate their load on one node. The script of a pause still pauses every node. The browser's script lost `--http1`, which was a control. |
| `TestEmptyDiskRelaysNoDiscardedHistoryAfterARestoreWithSlowClocks` | It forces the order in which it once failed. Its checks are unchanged, and its safeguard's patch follows the fix. |
| `TestWriteThatAMistakenVouchHidesReturnsFromTheQuarantine`, `TestCurrentDiskThatReturnsAfterAVouchForOldOnesServesNoDeletedObject` | They require that the vouched nodes stop and report the loss, instead of advice for one side. |
| `TestAdmittedBurstOfLargeTilesIsStored`, `TestFailedFileOperation` | They have a lower bound for the stored PUTs, and an upper bound for the cases without a fault. |
| `TestStatusAndMetricsFollowTheCluster` | It leaves the gateway's alert rules to `TestAlertRulesAndManualMatchTheMetrics`. |
| `TestFreezeOfBodyDisksLeavesTheirContentReadable`, `TestScrubLeavesAHungDiskThatHasBeenUnmounted`, `TestBlobWriteLeavesAHungDiskWhoseStatfsResponds` | A frozen disk must be reported as stalled. The limits and the checks of content are unchanged. |
| `TestRecoveryWaitsForEnoughVoters` | It requires the new epoch once enough voters are reachable, and still before the node votes. |
| `TestEachDocumentedConditionIsKnownToBlockARestartOrNot` | It lists one more condition. |
| The ports of the test clusters of `internal/cli` (0ca13a2), `TestStartRebuildsTheIndexThatVerifyHasFoundDamaged`, `TestJobsThatWaitForAPauseDoNotBlameTheDisk`, `TestStaleMirrorOfADiscardedFrameFillsNoGap`, `TestNewClusterFormsWithinOneSecondOfTheLastStart` | Only their set-up |
| The fixture of format 4 | It was written again with more encodings, before any release of that format. The expected objects are unchanged. |

The other changes since 9c5a096 only add tests, two of them expected failures.

Commit 67572c2 was then reverted, so `TestAbsentMemberStopsMembersThatResumedFromOldDisks` and `TestKnownLossStopsServiceUntilItIsAccepted` have their earlier checks and durations again.

## A seventh review, from aa2ada8

A model that wrote none of these changes read each diff that removed lines from a test or a checker.

| Tests | Verdict |
|---|---|
| `mayBeLastCopy` in the simulation (efa87ec) | The earlier form was wrong, and the new one applies the same rule to more records. It already excused a record if any disk had a newer one when the incident began. Now a newer record that a delayed duplicate brought afterwards counts too. Its version must not exceed the highest clock of any member at that start, so recovery cannot have created it, and discarded histories are judged as before. |
| `TestDateOfAPurgedObjectFromTheFirstSecondOfAnUploadIsNotCurrent` (efa87ec) | As strict. It has the faults of the expected failure that it replaces, and asserts the function that `If-Modified-Since` now uses. |
| `test/scale` with `--gateway-port` (6a58abd) | Unchanged without the flag. With it, a node's downtime excuses no failure, and the limit for the returning node's own clients is not checked, since it has none. |
| `TestRefusedWriteDoesNotWaitLongForAStalledNode` (39ed7c3) | **Less strict, on purpose.** Its old case, the first write beside a full disk and a node that answers heartbeats but no write, may now take 10 s instead of 2 s. Two other tests require a success after the same messages, so no product could pass all three. The manual states the new limit. |
| `TestWriteIsRefusedWithinTwoSecondsOnceAMajorityOfDisksIsKnownToHang` (39ed7c3) | Stricter than what passed before: the first write keeps its 12 s, and later ones have 2 s. The expected failure for the first write is withdrawn, not fixed. |
| The oracles of `TestSeeds`, `TestRestoreSeeds` and `TestRecoverySeeds`, and the tests of the advice after a reset (39ed7c3) | Stricter: each excuses a subset of what it excused before. |
| `requireTableRemoved` and `failFile` in the store (72c4145) | As strict. A rebuilt index reuses file names, so the test looks for the table's footer in every table. One more operation fails. |
| The tests of `scheduler` (177b1b0) | **Less strict.** The scheduler now follows CPU time instead of read latency, so its tests have another model. Those in which the work delays reads through a queue at a disk or link went without replacement: `TestQueueThatTheWorkLeavesDoesNotBecomeTheBaseline`, `TestDelayedEffectsOfCatchUpDoNotRaiseTheBudget` and `TestHarmfulWorkUsesTheBudgetAndNoMore`. `TestCatchUpAtItsFloorLeavesReadLatencyUnharmed` keeps its 1.15, but passes on the new model, which does not show that its old case is fixed. Only benchmarks cover those cases now. |
| `frames_test.go`, `frame_size_test.go` and `TestIdleHugePagesAreBounded` (56f9f47) | Removed with the code that they tested. The test of the client's frame size and window has moved, and the new HTTP/2 server and the arena have their own. |
| `TestIdleLargeBuffersSurviveOneGarbageCollection` (56f9f47), and the percentages of the garbage collector (e5828e9) | They follow changed constants of the design, and still require that idle buffers are freed and garbage is bounded. |
| `TestFileWhoseSyncFailedHoldsNoLaterBody` (586d096) | As strict. It checks where the bodies are, instead of the number of syncs, and still requires them after a crash. |
| The lists of unimplemented requests and lifecycle rules (b0584d5) | As strict. Each entry that is now implemented was replaced by one that is not. |
| `test/history` and the simulation, for versions (9eaefbd) and backups (c6f6348) | Only the new bucket and the requests that name a version bypass the register model, and have rules of their own. |
| `test/scale` with `--warm` and `--lab-spacing` (177b1b0) | Unchanged without those flags |
| `TestReadDoesNotWaitForTheStalledFirstHolderOfACompletedWrite` (73ac2fa) | It has lost its mark as an expected failure, and keeps its faults and its limit. |
| The order of times in `test/history/version_check.go` (993eb91) | **Less strict.** A listing may now date a version after a newer one while its removal is in progress. The product did that, as [an independent check](independent-checks.md#versions) found. [Both are fixed](versioned-buckets.md#reads-that-overlap-writes), and the check is strict again. |
| The workloads of `test/fault` (993eb91) | Even seeds now use a versioned bucket. The default was seed 1 alone, and is now seeds 1 and 2. |
| `TestAvailableModeWaitsForItsFirstVoter` (9c4f6b3), `TestBodyThatTheCommitDoesNotUseIsFreed` (19ea4c9) | Only their set-up waits longer. The first could get a stale answer, which available mode allows. |
| The tests of the follower and of an import of versions (37d43d6, e563e38), of unread tiles (0a3ddd1), and of concurrent writers (993eb91) | As strict or stricter. They have smaller log segments, more metrics, or a versioned case too. |
| The tests of direct writes (473f18b), of the send buffer, and of undelete (a8105a4) | As strict. Alignment and piece sizes are checked on the vectors instead of the file, the buffer's size is the same under a new name, and the expected failure is now a plain test. |
| The tests of the garbage collector's turns (d64f51b) | Removed with that mechanism |
| `TestCollectedTombstonesAreRememberedInBoundedMemory`, `TestInvalidRequestsAreRefused` | As strict: a new argument, and a key that is one byte above the new limit |

## Changes after the sixth review

| Test | Change |
|---|---|
| `TestSeeds` | Stricter. A 500 is excused only until all members vote without damage or marks, and not after an acknowledged PUT or DELETE has replaced the failed write. |
| `TestRestoreSeeds` | Stricter. It knows which backups lead to the current state. Only the others may need a join, each node once, and only a restore of the cluster to one of them a reset. |
| `TestRecoverySeeds` | Stricter. A power loss ends the requirement to refuse only if the remaining witnesses and empty disks no longer expose the restore. |
| Its check of last copies | It also counts a newer record that [a delayed duplicate](simulation.md#3500-seeds-at-34b8a3a) has brought to a restored disk. |
| `TestUploadIsDatedAfterAPurgedObjectOfItsFirstSecond` | Renamed, with the same faults. The object keeps its date, and the test asserts the function that decides about a 304. |
| `TestWriteIsRefusedWithinTwoSecondsIfAMajorityOfDisksHangs`, `TestRefusedWriteDoesNotWaitLongForAStalledNode` | Each contradicted another test. They keep their 2 s for the cases that [the chosen promise](bug-stalled-disks-delay-refusal.md) covers; the first write to a disk that has just hung takes 10 s. |
| `TestAdviceAfterAResetNeverUndoesIt` | It required no command. It now requires the join of the other members to the reset history. |
| Two tests of the store | Their store votes before it is written to, since one without a history refuses writes. |

## Races in tests that the full CI found

| Test | Change | Verdict of a model that did not write it |
|---|---|---|
| `TestEveryWriteOperationWaitsForItsRelease` | It compares the records sent instead of counting messages, since the previous write's last copy can be late. | As strict. It fails for a planted write without a release. |
| `TestBodyThatTheCommitDoesNotUseIsFreed` | It waits for the canceled write before it reads the file. | As strict |
| `TestDamagedVersionBlocksOverwritesUntilItIsRemoved` | It waits for all replicas between its two writes. For a while it ran repair instead, which hid [a bug](versioned-buckets.md#a-write-that-overtakes-its-history-record). | Not reviewed; the assertions are unchanged. |
| The tests of the sorted rebuild and of `ScanTombstones` | They compare the contents of tables instead of their names. | As strict, by reading |

## An eighth review, from cd7384f

A model that wrote no product code read each diff that removed lines from a test, a checker or a safeguard.

### The expected failures of 993034b for lost data and wrong answers

It compared each test of those eleven rows with its form at 993034b. None still has its mark.

| Row | Faults | Check of the answers |
|---|---|---|
| A delayed erasure, a key that rots on all holders, a mirror, slow clocks (two tests), a refused write in available mode | Unchanged; one test has a case more | Unchanged or stricter |
| Earlier releases (three tests) | Unchanged, but an earlier release is imitated by a flag instead of a clock | Unchanged or stricter. One no longer requires a report of a loss, and requires a refusal or the right answer instead. |
| A vouch drops a last copy | Unchanged | Stricter about the content: it is read back, after an import from the quarantine |
| Three dead body disks | Unchanged | **Changed.** The key gets 500 until `--revert-damaged`, and the old check follows that. |
| A late write behind a proxy | The gateway instead of HAProxy, and two cases more | Stricter: 404 instead of any status but 200. Behind another proxy it is a limit of the fault model. |
| An unseen rollback; damaged twice and rolled back twice | Unchanged | **Replaced.** Both are limits of the fault model now, and the tests assert the safest behavior. |

### Later changes

| Tests | Verdict |
|---|---|
| `TestDamagedVersionBlocksOverwritesUntilItIsRemoved` (15d7eec, db1d095) | As strict, in both forms: the fault and the assertions are unchanged, and repair was stopped before the fault. But the first form hid a product bug, the late history record that db1d095 fixed. The second needs no repair. |
| `test/history/version_check.go` (fb01254) | Stricter. The excuse for times out of order is gone, and a 404 must name its marker. Only the checkpoints of a backup are exempt from the latter, as all reads were before. |
| `TestReadDoesNotWaitForTheHungDiskOfAFailedWrite`, `TestReadsAvoidANodeThatIsMuchSlowerThanTheOthers` | The mark is gone. The first has three more cases, and 500 ms instead of 2 s. |
| The default seeds of `test/fault` | Stricter: the second one uses versions. |
| Four tests and two safeguards, for the set of members in the gossip (5824572) | Only their set-up, and the text that the patches match |
| `TestOverloadedReadEndsAfterOneSecond` | The mark is gone, the bound is unchanged, and it also runs at ten times the highest rate. Its simulated resource is now declared to be the CPU. Any other resource keeps the bound of 2.1 s in `TestOverloadIsServedAtTheHighestRateWithBoundedDelay`. |
| The same test, as the reviewer sees it | **Narrower.** The expected failure had a resource of any kind, and the passing test only the CPU. |
| Each other change up to 65e7011, also those that their authors list below | As strict or stricter. The tests of the backup's copies require more, and the bounds in `batch_delete_test.go` and `scheduler/window_test.go` follow constants of the design. The test of the send buffer went with its code. |

## Expiry beside a slow member

| Test | Change |
|---|---|
| `TestBatchDeleteWaitsBrieflyForATrailingMember` | It expects the new bound of 3 s instead of 250 ms, still exactly. |
| `TestRunBuilderEqualsInsertions` | It compares every search with a map instead of the trees' shapes, which now differ. |
| `TestTakeLowestNewTombstone` | It is `TestTakeNewTombstones`, and also checks the highest versions. |
| `TestSendBufferOfADonorFollowsItsLink` | Removed with the limit that it tested. `scheduler/link_test.go` tests the pacer that replaced it. |
| `TestConcurrentBlobWriteBacksSucceedOnASaturatedLink`, `TestDownloadAvoidsASlowLinkAlthoughTheOtherPeerEstimatesLate` | The mark is gone, and the faults and limits are unchanged. |

## Versions, hedged reads and DeleteBucket

| Test | Change |
|---|---|
| `test/history/version_check.go` | Stricter. A 404 shows the absence of all versions above its marker. The reads of a backup's checkpoints are exempt, as before, because a restore drops redundant markers. |
| `TestReadThatSpansPurgeDoesNotShareAnEarlierWriteBack` | It drops the query with which its earlier read would now bypass the write-back. The assertions are unchanged, and fail without the check for a purge. |
| `TestDeleteBucketWithALateMarkSucceedsInItsFirstRetry` (renamed), `TestSlowWriteCancelsALaterMark` | They hold the mark instead of the listings, which no longer delay it. The assertions are unchanged. |
| `TestReadDoesNotWaitForTheHungDiskOfAFailedWrite`, `TestDeleteBucketWithSlowListingsSucceedsAtOnce` | No longer expected to fail. The first allows 0.5 s instead of 2 s, and has more cases. |

## A hold that missed the certification from changes

`TestResumptionWaitsForOneOfTwoSlowMembers` failed in a quarter of its runs after c6e277c. It made two members slow by holding their `Summarize` requests. But a node that had verified one of them
while the test's cluster formed now certified it with `Scan`, and voted. In 32 runs with a diagnostic, each of the 23 such voters had a position for one of the two, and held the write.
The hold now covers both methods, the assertions are unchanged, and 64 runs passed.

A second reader, who ran nothing, found that change as strict. Of the other changes since ed26f7f, these check less or something else. A batch delete may now wait 3 s for a trailing member
instead of 250 ms. `TestRunBuilderEqualsInsertions` no longer compares tree shapes. `TestReadThatSpansPurgeDoesNotShareAnEarlierWriteBack` does not cover the repeated query.
Whether the tests of link pacing cover 10 Gbit/s and long links, as the removed `TestSendBufferOfADonorFollowsItsLink` did, is unconfirmed.
