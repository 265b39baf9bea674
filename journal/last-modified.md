# The date of an object

**Found by** an independent model tester. A program rewrote a file's header while `aws s3 sync` was uploading it. The object had the old header, and was dated at its completion, after
the change. So no later sync uploaded the file again. Amazon S3 dates a multipart object at its initiation. A slow PUT had the same defect.

## Options

| Option | Verdict |
|---|---|
| Date the object at its start, and store only that | A rule would expire a week-long upload on the day it ends. A client that polled during the upload gets 304 for the new object. |
| Take the commit time from the record's version | Versions follow the fastest clock, so one wrong clock would postpone expiry for good. |
| Use the start, but the commit time if the key was written meanwhile | Two syncs in a row would hide a change again, if the second began in the second in which the first ended. |
| **Store both, and date the object at least one second after the one that it replaces** | Chosen. It adds two bytes to an object whose upload crosses a second, and so needs the cluster version. |

The date conditions use both times. A date counts as current only if it is the object's own or not before the commit. That also covers a concurrent write that the
query did not see. Two objects can still have the same second, as before.

The first implementation took the replaced object's date from its version. Its tests failed by 9 s: versions run up to 10 s ahead after a node has started. It now reads the date from the local record
if that is the replaced one, and falls back to the version otherwise.

**Still open.** A node remembers purged tombstones only in bounded memory. If it has forgotten one, an upload can get the date of the deleted object, however long it took
(`TestUploadIsDatedAfterAPurgedObjectOfItsFirstSecond`). Using the commit time whenever a tombstone may have been forgotten would prevent that 304. But a sync would then miss a change
in any upload of a new key that spans a restart and a purge, which is more likely and worse, so it was not built.

A gateway reads a small body before it forwards it, and may send one twice, so it passes the request's age.

**Cost.** A sync from a bucket to another bucket compares the same dates. If it copies the old object during the upload of a new one of the same size, it takes its copy for the newer one, as on Amazon S3.

## Last-Modified was later than Date

fasthttp refreshes its `Date` once a second, and an object's date comes from other nodes' clocks. RFC 9110 says to lower `Last-Modified` in that case, but then two nodes, or a HEAD and a listing,
would disagree, and a condition with the lowered value would fail. So `Date` is current, and is raised to `Last-Modified` by up to a minute. Beyond that `Last-Modified` is lowered, because SDKs set their clocks by `Date`.
