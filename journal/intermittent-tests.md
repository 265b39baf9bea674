# Intermittent failures of in-process tests

CI refused a batch of work because of the first test below. A model developer found the others. In each case but one the test assumed
an order that the product does not guarantee, and the product was right. No assertion was removed or weakened.

## How they were found

Plain repetition found none of them in about 16 runs of each package. `testing/synctest` fixes the time but not the
order of goroutines, and Go's scheduler nearly always picks the same order. So the test binaries were built with
`go test -overlay` and a changed copy of four files of the Go runtime and of `sync`:

- `randomizeScheduler` is true, as under the race detector.
- One in eight of all mutex locks, channel operations and selects yields first. Half of those yield until no other goroutine
  is runnable, up to 512 times. That imitates a thread that the kernel has preempted.

Each test then ran in its own process with `GOMAXPROCS=1`, for some seconds or up to 300 times. A test whose goroutines
spin, such as `TestLookupsPairEachVersionWithItsSlotDigestAndNeverGoBack`, is too slow in such a build.

## Causes

| Test | Failures in that build | Cause | Fix |
|---|---|---|---|
| `TestRecoveryTakesNoMarksForBodiesThatAnotherDonorHas` | 1 of 2,000 runs of its set-up | The start of a recovery discards the status calls in flight. If that hit only member 1, the others formed a majority, and member 2 was the first donor. | The reservation of the incarnation is held until all peers are reachable. |
| `TestCatchUpCopiesNewestRangesFirstFromAllDonors` | 1 of 12 | A bulk copy uses the donors whose status has arrived when it begins. | The first comparison is held until all peers are reachable. |
| `TestRefusalOfOneDeleteDoesNotHideTheUnknownOutcomeOfOthers` | 1 of 63 | The rule that drops the acknowledgments of tombstones also hit a write-back of the revoked access key. Besides, a conditional delete does not start after the plain ones have failed. | The rule selects objects only, and the plain deletes wait for the prepare. |
| `TestRulesAddNoMessageToAPutOrGet` | 8 of 85 | The two peers acknowledged a write before the coordinator had stored it, which cost the next request a query. | It waits for all replicas after each write. |
| `TestFullBodyDisksRefuseOnlyNewLargeBodies` | 1 of 194 | The first write shared a measurement of free space that had begun before the test filled the disk. | It waits for the work of the start. |
| `TestReproposalInFlightAfterVouchReplacesNoWrite` | 4 of 24 | The restored disk sometimes has a reproposal from before the overwrite. Its write-back replaces nothing, and so is not fenced. | Only reproposals above the overwrite are held. |
| `TestContentWithACorruptExt4InodeIsRepaired`, `TestIndexIsRebuiltAfterEachCorruptExt4Inode` | Both in their first run | While something else keeps the file system in use, such as a mount namespace, a new mount of the image has the old inode cache. A bind mount reproduces the failure every time; what held it in those runs is unknown. | The corrupt image is a new file. |
| `TestUploadsLeaveBoundedChunksInAHungDisk` | None; found by reading | It counted local writes that may start after the peers have finished the upload. | It waits for them. |
| `TestExpiryIntentIsStoredBelowTheFloor` | In its 97th run | A real bug: [Pebble panicked](bug-canceled-compaction-panics.md) when the store canceled a compaction. | In the index. The test is unchanged. |
| `TestBatchThatMeetsTheBatchOfARivalSendsNoBodies` | 13 of 900, and then none | The rule was disabled after the first held prepare, before the one to the rival was sent. | It waits for all prepares. |

## For new tests

- `WaitForMessages` can return in the middle of a broadcast. Call `synctest.Wait` before you disable the rule.
- A write returns after a majority. The coordinator's own store may be outside it.
- A node that has just started acts on the first peers that answer.
- A rule also meets write-backs, reproposals and read repairs. Select by key and version.
