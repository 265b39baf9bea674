# An overwrite or a busy disk cut off a download

**Found by** independent model testers, in two forms without a fault.

| How it showed | Cause | Fix |
|---|---|---|
| A slow download of a cached 8 MB tile ended after 2 MiB, 7 s after an overwrite. | Each MiB was read when it was due, and the old body was freed after 6 s. | A download that has not loaded all of its range pins it in the local body file. Reclaiming skips pinned ranges, and returns to them. |
| Through the proxy, 22 of 2,301 ranges of 500 KB from a scan were short while the disks were busy. | The headers left after the first chunk, and the next one waited for a disk longer than the proxy did. | A range of up to 4 MiB of blobs is loaded whole, in parallel, before its first byte. So is a tile that is only partly cached. |

Loading the remainder of each slow download would have needed memory that the budget may not have; a pin takes 16 bytes.

**Through a node that lacks the object,** a slow download reads from peers in pieces, which nothing pinned. It now asks all peers for a lease when it
gives up its buffer, or when it opens a scan, and renews that every 5 s. A peer pins the content, and finds the version by its lease, until 20 s after the last renewal. If the version
is gone before the first lease, the download keeps its buffer, which is charged to the memory budget. The request is an estimate for a read of length 0, so
the protocol is unchanged, and earlier releases answer it but pin nothing. A lease is lost if all peers that hold it restart.
Spooling the remainder was rejected: it covers no scan, and a node often lacks a tile because its disk is full or hung.

**Tests.** `TestOverwriteDoesNotEndASlowDownload`, `TestOverwriteDoesNotEndASlowDownloadFromAPeer`,
`TestSlowDownloadKeepsItsBufferIfThePeersHaveReplacedTheVersion`, `TestPeersFreeTheContentOfADownloadWhoseNodeHasDied` and `TestTileRangeOfAScanIsLoadedBeforeItsFirstByte` in `internal/quorum`.

**Cost.** Such a range reserves its length instead of 1 MiB. A cached tile above 1 MiB takes one more check of the page cache. The space of an
overwritten tile returns when its last download ends, or on a peer 20 s later. A scan that its node lacks takes one more round trip. See [the measurement](fix-costs.md).
