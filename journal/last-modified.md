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

**A forgotten tombstone.** A node remembers purged tombstones only in bounded memory. If it had forgotten one, an upload could get the date of the deleted object, however long it took,
and `If-Modified-Since` with that date got 304. No date during the upload is safe, because the deleted object may have had any of them.

| Option | Verdict |
|---|---|
| Use the commit time whenever a tombstone may have been forgotten | A sync would miss a change in any upload of a new key that spans a restart and a purge, which is more likely and worse. |
| Purge no tombstone while its key has an open upload | A lookup for each tombstone, and no help for a slow PUT beside 131,072 other purges |
| **Keep the date, and flag the object** | Chosen. The store reports the highest time that it may have forgotten. If that is not before the object's date, only a date from the commit on gets 304. |

The flag is the sign of the stored duration, because the flags byte is full. A flagged object is sent whole to a client that revalidates with its date alone; browsers also send the ETag.
`If-Unmodified-Since` with the object's own date still passes, as RFC 9110 requires. It cannot tell two uploads that began in one second apart, flagged or not.

**A retried write.** A reviewer suspected that a write which retries keeps its first date. It did: with its first attempt held for 3 s behind a conditional write, it replaced an object that was
dated 2 s later than itself, and that date then got 304. A retry that is about to replace a later write than before now dates the object again. The versions of one write can therefore have different metadata,
which is safe because the retry is sent only once the earlier version can no longer take effect. Taking the commit time from the version at the read was rejected: beside a fast clock, `If-Unmodified-Since` with the current time would fail.

A gateway reads a small body before it forwards it, and may send one twice, so it passes the request's age.

**Cost.** A sync from a bucket to another bucket compares the same dates. If it copies the old object during the upload of a new one of the same size, it takes its copy for the newer one, as on Amazon S3.

## Last-Modified was later than Date

fasthttp refreshes its `Date` once a second, and an object's date comes from other nodes' clocks. RFC 9110 says to lower `Last-Modified` in that case, but then two nodes, or a HEAD and a listing,
would disagree, and a condition with the lowered value would fail. So `Date` is current, and is raised to `Last-Modified` by up to a minute. Beyond that `Last-Modified` is lowered, because SDKs set their clocks by `Date`.
