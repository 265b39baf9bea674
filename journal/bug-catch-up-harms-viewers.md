# A catch-up raised the GET p99 beyond its budget

**Found by** an independent model tester. A catch-up of 8 million writes raised the GET p99 1.5 to 2.7 times, and from 8 to 96 ms on two cores.
Another found that on a link of 200 Mbit/s the budget rose from 7 to over 100 ms, and that 41 to 95% of the GETs exceeded the original one.

| Cause | Fix |
|---|---|
| The controller uses all of its budget, and 5 ms above a p99 of 4 ms is a factor of 2.25. Most of the first figures were within it. | Above its floor, a catch-up has a second controller with a budget of 5% or 0.25 ms. |
| A probe measured the baseline 200 ms after the work had paused. Replies in flight and index compactions outlast that, so the harm became the baseline. | For 5 s after a catch-up has worked, only intervals within that tighter budget enter the baseline. The probe lasts until one does. |
| A catch-up began at its ceiling, on a returning node without any baseline. | Beside reads it starts at its floor, and may use twice its last speed. |
| Slow reads were remembered for 2 s. One second in which all are slow needs 100 s to fall to 1%, so repeated overshoots exceeded the budget on average. | A catch-up repays them for up to 300 s at its floor, and up to 20 s below it. The debt ends with the reads, or when the baseline rises. |

**Rejected.** One tight budget for all speeds: noise would hold a catch-up at an eighth of its floor. Counting fetches in flight as work: a donor cannot see
its replies in the link, nor would that cover compactions. A debt of 30 s left the p99 of the delayed model at 10.8 ms, against 4.6 ms with 300 s.

**Tests,** in virtual time: `TestCatchUpLeavesReadLatencyUnharmed`, `TestDelayedEffectsOfCatchUpDoNotRaiseTheBudget`, and
`TestLatencyStaysNearItsBaselineDuringCatchUp`, which restores the model and the bound of 1.15 that 1d1a17e had removed.

**Cost.** In that last model a catch-up runs at 25,000 to 50,000 records/s. The test of 0.2.0 also required 60,000, which is not restored. A harmless catch-up keeps
85 to 90% of its rate. On the slow link it took 76 s instead of 30.

**What remains.** At its floor a catch-up may still use the general budget; `TestCatchUpAtItsFloorLeavesReadLatencyUnharmed` is the expected failure. Reads through the returning node fetch what it lacks from a peer, which no throttle
shortens; `/-/current` moves those clients. On the slow link, about 6% of the GETs stayed over the budget. The first fetches of all streams start together there, and one reply occupies the link for 40 ms.

## At scale

One run of `test/scale` at 190de32: seven nodes of 18 million objects on one machine, with four cores each, a shared disk, and
`--load 0.1 --runs 3 --phase 20s --period 40s --scan-size 32MiB --time-limit 8m`. Other tests ran beside it at a lower priority, with their data in memory.
No answer was wrong, no request to a live node failed, and the seven stores were equal.

| Catch-up of 8 million writes | Seconds (limit 60) | GET p99 in ms, against healthy | Through the returning node |
|--:|--:|---|---|
| 1 | 145 | 9.2 against 5.0 | 23.6 against 4.9 |
| 2 | 135 | 7.0 against 4.9 | 18.9 against 4.9 |
| 3 | 125 | 8.2 against 14.6, a disturbed baseline | 21.0 against 19.5 |

So the limit of 1.25 times is still missed, by 1.45 and 1.85 times against 1.5 to 2.7 at 4560ac0, where the returning node had 24 to 31 ms. In the first catch-up, three nodes also
reported tombstone collection as stalled for longer than the test allows; it waits for a member that is behind. The steps `restart`, `day` and `scan` met
their limits: a restart took 1.0 to 1.5 s, and the slowest GET of `day` 633 ms.
