# Buckets and multipart uploads without compare-and-swap

The bucket versions and the PUT that restores a bucket were replaced later; see [bucket-generations.md](bucket-generations.md).

## The problem

The quorum layer gives one linearizable register for each key, and nothing that spans keys or tests a value.
S3 needs relations between keys: an object lives in a bucket, a bucket may be deleted only when empty, a policy
belongs to one bucket and not to a later one with the same name, and an upload ends once. Every "read, check,
write" can be delayed between its steps for any time. Each rule below answers one such interleaving. The
tests are in `internal/catalog`.

## DeleteBucket against PUT

| Option | Result |
|---|---|
| List, then write a tombstone | A PUT acknowledged between the two steps is hidden. Rejected on paper. |
| Objects keyed by a bucket ID | Two concurrent creates pick two IDs, and the loser's objects are orphaned. Rejected on paper. |
| Mark, list again on any majority, delete | An unmarked replica can acknowledge a PUT after it answered the listing. |
| **Mark, list again on marked replicas; each PUT carries the bucket version that it read** | Chosen. It adds no round trip to a PUT. |

The outcomes of a mark have fixed versions, deleted below cancelled, so the deleter and a writer need not agree on
who goes first. A refused PUT cannot simply fail, because some replica may have stored it and anti-entropy would
spread it into a deleted bucket. It cancels the mark and resends the same version. The price is that a PUT which
overlaps a successful DeleteBucket may restore the bucket, with its settings. A refused DeleteBucket leaves its
mark for the next write to cancel, so there is one cancellation path and a crashed deleter is no special case.

## Generations: the first plan was wrong

The plan was to stamp bucket records with the hybrid clock like any other write, and to put a generation in the
payload: the version of the deleted record that CreateBucket replaced. Settings and uploads name their generation.
Working through delayed writes on paper showed a leak, so that plan was never built:

1. A DeleteBucket on a node with a fast clock reads the live bucket, which has a public-read policy. Its mark is delayed.
2. Another node deletes the bucket and creates it again. Private objects are written.
3. The mark arrives. It has the highest version, and the old generation in its payload. The bucket is not empty, so it
   stays live, in the old generation. The old policy applies to the new objects.

A delayed CreateBucket does the same. The cause is that a clock orders two writes which the protocol has already
ordered. So bucket records use no clock: the version's time is (generation, mark count), each one more than what the
writer read. A delayed write is then below everything that followed its read. The version is now the whole state,
which also means that a GET decodes nothing for the bucket, and that all outcomes of a mark have the same payload by
construction. Bucket records are never tombstones, so they need no clock floor.

One race remains, and it fails closed: a SetPolicy that is delayed across a delete, a create and another SetPolicy
replaces the new policy with one that is void. Putting the generation in the policy's key would fix it, but an
anonymous GET would need a second round trip to learn the key.

## Multipart uploads

- **Abort is a tombstone at the version just above the open record; completion is stamped.** So completion wins
  whatever the clocks say. A fixed version for completion does not work: two completions with different parts would
  share a version but not a payload.
- **Completion lists the parts first and reads the upload second.** In the obvious order, a retry that overlaps the
  first request sees an open upload, then finds its parts cleaned up, and answers InvalidPart for an upload that succeeded.
- **The object and the closed upload are two writes.** In one batch, a replica that lacks a blob stores only the closed
  upload, and a retry reports success for an object that does not exist.
- **The closed upload references no blobs**, and parts are deleted on closing, so deleting the object frees its space. It
  answers retries for an hour; later ones get NoSuchUpload and write nothing.
- **Cleanup deletes versions, not keys**, with the same derived tombstone. Sweepers on all nodes write identical
  records, and cannot delete a write that they have not read.
- **Expiry uses the monotonic clock.** A wall clock that is a year ahead would abort every upload in the cluster. With the
  monotonic clock alone, nodes that restart weekly would never expire anything. So a node expires an upload when it has
  watched it for the whole expiry, or for a seventh of it if the wall clocks agree. At the default, no clock error can
  abort an upload that is younger than a day.
- **ListUploads groups keys itself.** A replica would match the delimiter inside the upload ID that ends the record's key.

## Tags

Rewriting the object record could undo a concurrent PUT or DELETE, so tags are a separate record. With the object's
version only in the payload, a delayed SetTags on an old version would still overwrite the tags of the new one. The
version is therefore in the key, and GetTags reads the object first and its tag record second.

Two reads were not enough. An overwrite and a sweep between them made the tag record look absent, so GetTags and
CopyObject returned tags that had been replaced before the request began. An absent tag record now counts only if a
third read still finds the same version of the object. That costs GetTags, and a copy that keeps tags, one round trip.

`x-amz-tagging-count` on GET and HEAD would need those round trips on every tile read, and the count from the original PUT
is wrong after PutObjectTagging. Conditional writes removed the reason for the separate record. SetTags is now a copy onto the
object's own key that keeps its time, so the count is free and exact, and a self-copy no longer shares a tag record. The price
is that tagging rewrites a body of up to 8 MiB, and can get 503 when it races a PUT. Tag records of format 1 are still read and swept.

Every cluster pays two quorum reads for those records in each GetTags and ordinary copy, although only data from 0.1.0 can
have one. In f0c0cff a node skipped both once its sweeper had listed none. A review found that wrong: a failed tag write of
0.1.0 can lie on a minority that the listing missed. When that spreads, nodes answer differently until each has swept again.
It was reverted.

A migration would not have let the code go. A directory of format 1 must still open, and folding a record into its object
is a conditional write, which needs a majority and may rewrite 8 MiB. So the reads would be needed until that had
finished, and `plenum export` of a stopped node would need the decoder for good.

## Size and cost

A tile with an MD5, a time in seconds, a common Content-Type and a CRC32 has 29 bytes of metadata, and 33 with
CRC64NVME. Writing `Content-Type: image/png` as two strings would add 22 bytes, or 4 GB on each node at 180 million objects.

A GET reads the object, the bucket, and the access key or the policy in one query. An access key never changes except to
a tombstone, so it is decoded once for each process, and the query only checks that it is live. A policy's grants are at
a fixed offset.

`go test ./internal/catalog -run '^$' -bench .` on a busy 32-core EPYC, one node, in-memory disk, 16 KB tile, three runs:

| Caller | Time of GetObject | Allocations |
|---|---|---|
| Root key | 19 to 21 µs | 30 |
| Access key | 23 to 24 µs | 33 |
| Anonymous | 25 to 27 µs | 34 |

About six of the allocations are the catalog's, and decoding the object takes 0.7 µs. The rest is the query and the store.

## Planted bugs

Each of these changes, made alone, fails at least one test: no guard on a PUT; no guard on the second listing; no
cancellation; a new version after a refusal; reporting success for a cancelled delete; ignoring the generation of a setting,
or of an upload; a stamped abort; not closing the upload; keeping its parts; not renewing a slow write; not checking
revocation; a tag key without the version; expiry by the wall clock; and `io.ReadFull` for a body, which drops a checksum
error that arrives with the last byte. The first three also fail the test that races bucket operations under random delays.
