# What real clients need beyond the API reference

**Found by** an independent model tester, who searched the issue trackers of other stores for reports that also apply to Plenum. Each report stands for a kind of bug, so the
sources of s3fs, Zarr and botocore were then searched for further cases, and five clients were run with minimal rights.

## Responses that lack something

| Client | It needs | Seen |
|---|---|---|
| AWS Common Runtime | `ActualObjectSize` in a 416, to download an empty object | Failed without it. The AWS CLI hides the bug, because it sends a HEAD first; the first test used it, and was replaced. |
| s3fs | The word "pre-conditions" in the message of a 412, to raise `FileExpired` | Found in its source |
| Region discovery | `x-amz-bucket-region` on a refused, unsigned HEAD of the bucket | Every error dropped all headers. |

Errors now also name their key, bucket, upload or condition. The error of a copy names none, because it may concern the source or the destination.
`HostId` and `x-amz-id-2` were left out: no client that was read acts on them, and the header would lengthen each tile's response.

## Refusing one's own documents

Cyberduck renames by a copy, and then writes back the ACL that it has read. Reporting `BucketOwnerEnforced` would have satisfied that one client. Plenum does so, and also accepts
the ACL that it returns, which covers the clients that do not ask. A test now writes back every document that a GET of a subresource returns, except the empty versioning configuration.

## Probes beyond a minimal right

After a 404, s3fs lists `KEY/` with `max-keys=1`. With only `get` that got 403, so Zarr could not read an absent chunk.

| Option | Verdict |
|---|---|
| Tell users to grant `list` | It publishes all names in order to read one array, and the manual's policy stays a trap. |
| Answer every such probe with an empty page | A wrong answer, which a mirroring client would act on. |
| **Answer it if the page is empty, and otherwise require `list`** | Chosen |

The caller thereby learns whether a directory exists, among objects that it may read anyway. A marker, or a prefix that ends within a name, would let it spell out keys, so those still need `list`.

rclone's upload sends a HEAD first, and so needs `get` beside `put`. A false 404 would make it overwrite files that it was told to keep, so the manual names that right instead.

## s5cmd deletes a mirror during an outage

`s5cmd sync --delete` 2.3.0 took a 503 for an empty listing, deleted 3 of 3 local files and exited with 0, in three runs. A store cannot prevent that: the client does the same if no node answers.
`--exit-on-error` is no remedy, since it fails the first sync into an empty directory. The manual no longer shows its sync, and names two clients that `TestMirroringDeletesNoFileWithoutAMajority` checks.
