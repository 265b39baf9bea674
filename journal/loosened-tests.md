# A review of tests that had become less strict

A model that wrote none of these commits ran the earlier form of each test on the code of 4bf68be. The simulation's earlier forms
passed 80 seeds, which says little: the injector had failed 13 seeds of 10,000.

| Commit | Earlier form | Verdict |
|---|---|---|
| da4daf4, d1b5ca5 | No PUT of a burst of 512 MiB is refused | Wrong; replaced, without retries |
| 9a347f5 | An overloaded request ends within 300 ms | The promised 1 s is an expected failure |
| 2418eca | A local tile is served while its memory class is full | Wrong for an uncached tile; a cached one has a test again |
| 70b91e1 | Repair stops also under a descriptor limit | Restored |
| 617d1c7 | A second disk may be lost once the first votes | Wrong; a scripted test covers the case |
| f65965c | The last change of rules succeeds at once | Restored |
| eddf77f | A planted write is never fenced | Wrong; unchanged |
| 9bd6f73 | No scrub before the isolated reads | The later form checks more; unchanged |
| c2f80ca | An overloaded peer paces uploads and deletes | Not promised; unchanged |
| 5192f33 | One attempt of the page cache test | Wrong; the repetition was broken, and is repaired |

**The burst.** The earlier form passed 4 of 4 runs on four cores and failed 3 of 3 on one, with the `SlowDown` that the manual requires
after 1 s. The retries accepted too much, though: an early refusal, or a refused PUT that was stored. Each PUT is now sent once. A refusal
must be the window's, and take 1 s. Another node must list exactly the acknowledged keys. That such a burst is served whole if it takes
under 1 s is the case "large tiles" of `TestQueueBelowOneSecondIsNotRefused`, in virtual time.

**Overload.** The 300 ms belonged to a shedder that no longer exists. The slowest read takes 2.014 s, so the bound of 2.1 s only guards
against a regression. `TestOverloadedReadEndsAfterOneSecond` has the promise, which [now holds](bug-overloaded-read-waits-too-long.md) where the CPUs are the limit.

**The local tile.** The earlier form fails. The test's file system has no page cache, and an uncached tile is loaded whole, as the manual
says. Serving it would exceed the memory limit. No test was left for the rule that a cached tile needs only one chunk, so
`TestOnlyAnUncachedLocalTileNeedsMemoryForItsWholeSize` checks both.

**Descriptor limits.** The 12 seeds hung in the injector, which waited for a limit that only it could lift. Omitting the fault was not
necessary: the injector now stops repair at once, and waits for that after the limit has ended. A crash still ends the limit, as it does for a real process.
With this and the single attempt below, 160 seeds passed, and 60 more with a limit before each of their 20 stops of repair.

**The second disk.** The earlier injector could destroy every copy of a write, and then require the nodes to converge. No store can do that.
What the manual promises there is 500 and never other bytes, which `TestMarkOfAFullNodeOutlastsTheRestoreOfTheOnlyHolder` requires.
Without its wait of 3 s for the peers to store the holder's checkpoint, that test reads the old value. That matches the fault model's limit for unseen rollbacks.

**The last rule.** The simulation's grace period is shorter than a write, so a purge may rightly fence one. But the retry also accepted
every other failure. There is one attempt again, while purges wait, as in the other checks of progress.

**Planted writes.** They go directly to a store, with an epoch from an earlier call. P3 requires the store to refuse that epoch after a purge.
Only that error is retried, and the writes are the test's set-up. This one was judged by reading, and not run.

**The scrub.** Without it the fault test passed in one run, although 41 damaged records remained on one node. So the earlier form did not
show that reads find all damage, nor is that promised. The later form requires that no damage remains. Neither form checks that
truncated files are found within five minutes without a read; [that bug](bug-truncated-part-not-found.md) has its own test.

**Pacing.** d1b5ca5 restored the half that is a promise: a request does not wait for an overloaded peer. The other half fails, because it
asserts a mechanism that [was removed](scheduler.md). The manual says that only the coordinating node paces such work, and the test asserts that.

**The page cache.** One attempt passed 20 of 20 runs, but the kernel may reclaim any page. The later form did not help, because its second
attempt called `t.Parallel` again and panicked. That is corrected. A store that was changed to evict from the start of the file fails all three attempts.
