# An overwrite or a busy disk cut off a download

**Found by** independent model testers, in two forms without a fault.

| How it showed | Cause | Fix |
|---|---|---|
| A slow download of a cached 8 MB tile ended after 2 MiB, 7 s after an overwrite. | Each MiB was read when it was due, and the old body was freed after 6 s. | A download that has not loaded all of its range pins it in the local body file. Reclaiming skips pinned ranges, and returns to them. |
| Through the proxy, 22 of 2,301 ranges of 500 KB from a scan were short while the disks were busy. | The headers left after the first chunk, and the next one waited for a disk longer than the proxy did. | A range of up to 4 MiB of blobs is loaded whole, in parallel, before its first byte. So is a tile that is only partly cached. |

Loading the remainder of each slow download would have needed memory that the budget may not have; a pin takes 16 bytes.

**Remainder.** A node that lacks the tile itself, and has no memory for a slow download, reads it from a peer in pieces. Nothing pins those, or the blobs of a peer.
This is open, and `TestOverwriteDoesNotEndASlowDownloadFromAPeer` is its expected failure. A pin on a peer needs a new message with a lease.
Spooling the remainder was considered too. It covers no scan, and a node often lacks a tile because its disk is full or hung, where the spool would fail or block the download.

**Tests.** `TestOverwriteDoesNotEndASlowDownload` and `TestTileRangeOfAScanIsLoadedBeforeItsFirstByte` in `internal/quorum`.

**Cost.** Such a range reserves its length instead of 1 MiB. A cached tile above 1 MiB takes one more check of the page cache. The space of an
overwritten tile returns when its last download ends. See [the measurement](fix-costs.md).
