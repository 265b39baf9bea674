# Reads failed or crawled although other copies were idle

**Found by** independent model testers, in three forms.

| How it showed | Cause | Fix |
|---|---|---|
| With one local disk at 1 MiB/s, 7 to 30 of 30 ranges of a scan were refused or cut off. | A scan stayed on the local disk however slow that was, and its repetition could be due after the read's timeout. | It stays only while a chunk is expected within 250 ms. Any read is repeated after 4 s. |
| A node without the scan served 12 MiB in 6 to 11 s, at the rate of one slow link. | Peers with fast disks took turns, whatever their links. | A peer whose link is over twice as slow as the best gets no turn. |
| After all disks had stalled for 0.5 s, 286 GETs were refused at once, although the queues were gone 10 ms later. | One gap scaled the disk's model, and one estimate sufficed for a refusal. | The model is restored if the next eight reads are fast. A refusal needs a second estimate 200 ms later. |

The first attempt at each of the last two was not enough on real processes. Leaving slow links out still gave 2 to 10 s: a read that its repetition
overtakes is cancelled, and only finished reads were measured, so the link never seemed slow. Cancelled ones now count, and the rotation is
dropped if only slow peers are known to hold the version. The GETs then took 0.03 to 2.5 s. The second estimate alone left 31 refusals of 34,111 on busy
CPUs; with the restored model, none of 34,301.

A cancelled read counts against the link only if the peer's disk was fast. Without that condition, `TestRecoveredDiskReturnsToFullLoad` fell to a
utilization of 0.93 in 2 of 210 runs; with it, all of 200 reached 0.96.

A slow link is still used [if the other peers answer late](bug-late-estimate-selects-slow-link.md).

**Tests.** `TestScanDownloadsLeaveASlowLocalDisk`, `TestDownloadAvoidsAPeerWithASlowLink` and `TestShortStallOfAllDisksRefusesNoRead` in `internal/quorum`;
`TestEstimateForgetsAStallOnceReadsAreFastAgain` in `internal/store/readqueue`.

**Cost.** Overloaded disks refuse 200 ms later, after a second round of estimates. A slow link is still tried every few seconds, to see whether it has
recovered, which can delay one chunk by a second. See also [the measurement](fix-costs.md).
