# Keys by action and prefix, the audit log, and rotation

## Problem

The narrowest key that let a rig write also let it delete another group's data, and nothing recorded who had done it.
Changing the root key gave half of the requests 403, and changing the peer secret needed a full restart.

## Rights

A key's record is immutable and cached, and each request already reads whether it has become a tombstone. Prefixes and the
expiry are therefore checked in memory. A policy is read with the object, so its prefixes are in a fixed layout at the start of
its payload, and are compared in place. `BenchmarkGetObject` has the same allocations before and after: 36 with the root key, 40
with an access key and 41 anonymous.

| Question | Decision |
|---|---|
| Where is the key checked? | A permission without a key needs the right in the whole bucket, so a new operation that forgets it is refused, not allowed. |
| Filter a listing, or refuse it? | Refuse unless its prefix is within the grant, as S3 does. Filtering would make a page's cost depend on the hidden keys. |
| `StringEquals` on `s3:prefix`, which mc writes | Treated as a prefix. A listing of it already shows every key below. |
| A copy onto its own key | Needs `get` and `put`. Public read does not count, because that copy would drop the tags. |
| DeleteObjects across prefixes | Denied for each key, as in S3. The body is read only if the key may delete somewhere in the bucket. |

## Audit log

| Option | Verdict |
|---|---|
| Replicated records | One log for the cluster, but each delete would cost a second write on seven nodes. |
| Lines on standard error | Not bounded, and a full pipe blocks. |
| **Rotated files on the answering node, behind a bounded buffer** | Chosen. A hung disk loses lines, and says how many. |

An overwrite is known without a further read: the proposal's replies already have the key's winning entry. A PUT of a new key
therefore costs one flag. Administrative actions have files of their own, or a mass delete would displace the creation of the key
that made it. Requests without a valid signature are not logged, because anyone could otherwise flush the log.

## Rotation

Each credential has a secondary value, and a peer confirms a value that it has under either key. The fingerprints of the settings
were keyed with the peer secret, so during its rotation the members would have disagreed about the root key and refused it. They are
now plain hashes; they travel only inside the members' TLS, and the data directory that stores them has the access keys anyway.

Two rolling restarts would do for the peer secret if a handshake negotiated which one to present. Three need no protocol change.
