# Buckets as conditional writes, with the generation in the keys

This replaces the derived bucket versions of [buckets-and-multipart.md](buckets-and-multipart.md).

## The problem

Scripts in `test/interleaving/catalog_test.go` let one write reach a single node and fail, and start that node later.
On the released code:

- A failed PUT appeared in a later bucket of the same name, where a new public policy exposed it.
- The mark of a failed DeleteBucket tied with that of its retry, and a random writer ID brought the bucket back.
- The last write of a failed DeleteBucket deleted a bucket after a later CreateBucket, SetPolicy or CreateUpload.
- A failed policy deletion from a fast clock removed the policy of the next bucket.

Derived versions order a write after what it read, but not after a write that nobody has read. A prepare does.

## The bucket's record

Its metadata has a generation and a phase: active, marked or deleted. Every change is a conditional write on the write
version that was read, and the caller reads again after a mismatch. The record is never a tombstone, so no generation is
used twice. A record of format 1 keeps its state in its write version, which a reproposal preserves, until its next change.

DeleteBucket lists, marks, lists again on members that hold the mark, and deletes. It reads the bucket between these
steps, so it takes over the mark of a crashed deleter with no special case. Every write but an unconditional DELETE
cancels a mark that it sees, CreateBucket included. That orders it after the last write of any failed DeleteBucket.

## Where an object names its generation

Only the second option was built. The first was rejected on paper.

| | In the metadata | In the key |
|---|---|---|
| GET | No guess needed | Guesses the generation from memory; the same query verifies it |
| A late write of an old generation | Replaces an acknowledged object of the new one, and hides it | Lands on another key |
| Common prefixes, emptiness | Replicas must decode metadata, or a listing steps over each old object | Unchanged |
| Finding garbage | Scans every object | One delimiter listing for each re-created bucket |
| Size | One byte for each object | Nothing in a first generation; `:N` in each key later |

The first generation, and any that format 1 created, keep the plain key, so old data and the tools that fill a store
directly are unchanged. Policies and CORS rules use the same scope, which removes the race that the earlier entry left
open. Uploads have unique IDs and keep their generation in the metadata. A guess is wrong only for the first request
through a node after a re-creation elsewhere, which takes a second round trip.

The sweeper starts from the bucket records, 1,000 a sweep. One delimiter listing of all objects would be simpler, but
would cross the leading tombstones of every bucket every five minutes.

## A PUT that loses to DeleteBucket: two wrong answers

Replicas store a guarded write even if they hold the mark, and the writer then reads the bucket. The first version
answered NoSuchBucket if the bucket was deleted by then. The simulation found, in one of 150 seeds, a GET that had
returned the body of that refused PUT.

The first fix made a read that finds an object in a marked bucket cancel the mark. It is kept, since it stops a paused
deleter from succeeding long after a client has seen the object. But the seed still failed: a read can get the bucket
before the mark and the object after the deletion. Only reading the bucket again would exclude that, at one round trip
for every GET. So the PUT answers 503, an unknown outcome, and its retry gets NoSuchBucket. What remains is that a read
which overlaps both requests can show an object that was never acknowledged and does not survive.

## A copy onto its own key

It reads its source, and writes on the condition that the source's write version is current; otherwise it reads again.
Tags are a separate record, so the condition misses a SetTags between that read and the commit. A copy that keeps the
tags therefore names its source's tag record instead of starting a new one. Making SetTags a conditional write of the
object was rejected on paper: it would resend up to 8 MiB to every node.

## A conditional completion

The object and the closed upload are two writes. If the second fails, a retry with `If-None-Match` would get 412 from its
own object. So that object names its upload, and the retry only closes the upload. Comparing blobs would need no field,
but UploadPartCopy shares blobs, so another upload can have the same ones.

## Cost

Round trips, counted in virtual time: 2 for a plain or conditional PUT and 1 for a GET, in any generation.

`BenchmarkGetObject` could not be timed in turn: at a load average of 50 to 100 on 32 cores, one binary varied from 9 to
17 µs. No hardware counters were available. So the old and the new catalog, on the same other packages, ran at the same
time on one core (`taskset`, `-test.benchtime 150000x -test.cpu 1`), and these are ratios of their CPU times, as the
median and range of five pairs. A binary against itself gave 0.98 to 1.01.

| Caller | First version | With three values in a read's result, not four |
|---|---|---|
| Root key | 1.06 (1.04 to 1.09) | 1.04 (1.03 to 1.07) |
| Access key | 1.06 (1.05 to 1.10) | 1.04 (1.03 to 1.05) |
| Anonymous | 1.08 (1.05 to 1.09) | 1.05 (1.04 to 1.06) |

The guess and its verification are about 1.5% of a profile. The store's decoding of the bucket's lineage is about 2%, and
adds two allocations; decoding it lazily would remove them. The benchmark has one node and no HTTP.
