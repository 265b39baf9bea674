# Why the tags and buckets of format 1 are not migrated

Release 0.1.0 stored a change of tags in a record of its own, and its buckets have another encoding. The code that reads them costs two quorum reads for each copy and each GetObjectTagging.
The plan was to migrate those records once, and to delete that code. Both ways were examined on paper, and neither is safe.

| Option | Why it fails |
|---|---|
| Each node rewrites its records at its first start | Two records with one key and version must be equal. A tag record may be on only some nodes, so they would store different objects under one version, and digests would not show that. With new versions, each node's rewrite would outrank writes that it has missed. |
| The cluster rewrites each object by a conditional copy, in the background | That is safe, but reads must be right until it ends, and data of format 1 must open in every later release. So the code stays, and the migration is added to it. |

The two reads could be skipped once a quorum listing has found no tag record. That is an optimization for later: a tag record on a minority, from a failed write, can still appear after that listing.
