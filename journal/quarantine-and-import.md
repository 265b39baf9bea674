# A quarantine that is an export, and an import that overwrites nothing

## Problem

Two bugs had one cause: nothing could bring records from outside the store back into it.

- A vouch dropped records that it could not decide, some of which were the last copies of acknowledged writes. Keeping them in the store had been
  [tried](bug-vouch-drops-last-copy-on-discarded-disk.md), and it served discarded objects.
- The manual's restore of single objects uploaded the files of an export with an S3 client. That dropped headers, metadata, tags and checksums, and changed
  the ETags of multipart objects. A tile with `Content-Encoding: gzip` came back unreadable for a viewer.

## Where undecided records go

| Option | Result |
|---|---|
| A new kind of record that is kept but not served | Every reader, digest and repair path would have to skip it, and an operator could not look at it |
| One export directory for each recovery, with a growing manifest | A power loss tears the manifest's tail, and a reader cannot tell that from damage |
| One export directory for each batch, renamed once it is synced | Chosen. A batch is whole or absent, and can be moved away while the node runs. The cost is one directory for 512 records. |

A batch also ends at 1 GiB or at the free space, and is dropped before the next is written. The first interface saved 512 records at once, which
for scans could have needed terabytes beside their originals. The files are synced one by one, 16 at a time, because `syncfs` would also wait for the store's bodies.

On a loaded machine, two of three nodes on one disk joined at once. From their start until all voted took 8.9 s with 30,000 objects of 4 KiB to save, and 2.0 s with 150 of 4 MiB, in one run each.

Two mistakes were found by reading afterwards. The partial batch had one fixed name, so nodes that shared a directory would have deleted each other's. And each retry cleared the
reported cause of a full quarantine, so the status mostly said that the recovery would finish by itself.

Tombstones, parts and bucket settings have no place in a manifest, so they go to a second list. A damaged scan goes there too, with zeros in its
unreadable chunks: stalling for ever and dropping it silently were both wrong. Content on a body disk that may return does stall the recovery. An export skips the objects
of deleted buckets; the quarantine must not, because the bucket's record may be from the other history, or may have been dropped one batch earlier.

Not solved: disk format 1 kept changed tags in a record of their own. If that record goes into an earlier batch than its object, the manifest has the object's original tags, and the
changed ones are only in the record list.

## What an import does to existing objects

An import usually follows an accident, under time pressure, so its defaults must not cause another. It sends `If-None-Match: *`, and with `--replace` it sends `If-Match` with the
ETag that it has seen. It restores no bucket setting unless asked, since a lifecycle rule is a likely cause of the loss. It stops if a response says that a rule is already due for the new object.

Objects that differ and are kept do not change the exit status. Restoring the deleted objects of a prefix that is still being written is the ordinary case.

| How to resume | Result |
|---|---|
| A state file | The export may be on a read-only mount, and the file goes stale when objects are deleted again |
| Ask the endpoint | Chosen. A small object is first sent blindly, unless the previous one already existed, so a first run and a repeated one each cost one request for most objects. |

The client hashes nothing. The manifest's ETag is the `Content-MD5` of a single upload, and for a multipart one the part ETags that the endpoint returns must combine to it before the upload is completed.

Three nodes and the client on the same four cores of a loaded machine, with all files in memory, one run each:

| Case | `plenum import` | Its CPU time | s5cmd 2.3.0, without attributes or conditions |
|---|--:|--:|--:|
| 50,000 objects of 16 KiB, 16 at a time | 23.4 s | 25.7 s | |
| The same, 64 at a time | 14.7 s | 24.3 s | 17.7 s |
| The same, 256 at a time | 11.2 s | 21.3 s | |
| The same objects again, 64 at a time | 6.2 s | 14.6 s | |
| Two objects of 1 GiB in parts of 8 MiB | 9.8 s | 1.6 s | 8.2 s |

The default is 64, which is how many parts a node admits at once. `plenum bench` wrote the small objects in 8.1 s with 4.2 s of CPU time, so the SDK's requests are the largest remaining cost. They
were kept for their retries and XML, since a tile of average size costs more in bytes than in requests. `GOGC=800` gave 9.2 and 13.5 s against 12.6 and 11.7 s, which is noise.

What the tests and the file variants found:

- The SDK's signer does not collapse a tab in a header value, so the node refused such metadata. The import signs with package `sigv4` instead.
- An interrupted export ends at a whole line and looked complete. It now leaves a marker file.
- An empty manifest imported nothing and exited with 0.
- Unknown fields are errors. Otherwise a misspelled `headers` in an edited line would repeat the original bug.
