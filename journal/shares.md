# Private data and caching in browsers

## Shares

A viewer such as Neuroglancer signs nothing, and derives each chunk's URL from one base URL. So an image was viewable only if it was public.

| Option | Verdict |
|---|---|
| Presigned URLs | One covers one object, and an image has millions. |
| A token in the query | Relative URLs drop the query. Some viewers append one to every key, but not all. |
| A cookie | It is a third-party cookie for a hosted viewer, and it would make every origin's requests authenticated. |
| A signed token without a record | Needs no round trip, but cannot be revoked, and a rotation of the signing secret would end all shares. |
| **A token in the path, backed by an access key's record** | Chosen. The quorum read of each GET already includes the key's record, so revocation is immediate and costs nothing more. |

The first sketch made the token the key's ID followed by its secret. Then a part of it would be in the audit log and in `key list`, and its holder could sign requests with it.
Instead the record has the token's SHA-256, and the ID is the start of that hash. No disk, backup or log has anything from which a link can be made, and `key revoke` derives the ID from a link on the client.
The ID's prefix marks the record as a share, so the encoding is unchanged. A node of commit 993034b would still take it for a signing key, so shares wait for the cluster version.

Responses allow every origin, instead of following the bucket's CORS rules. A page needs the token anyway, the share works without a second step,
and a 403 or 503 has its CORS headers although the node may not know the bucket. Neuroglancer would show a response without them as an empty chunk.

## Revalidation

Browsers got `no-store` for everything, because [Chromium resolves ranges against its cache](bug-browser-range-after-overwrite.md). So panning back downloaded each tile again.
`TestBrowsersRevalidateTilesAndReadNoStaleByte` makes 523 whole, ranged and HEAD requests, some of them concurrent, among overwrites and deletes. These are single runs through a share:

| Whole object | Range | Chromium: wrong answers | Its 304s | Firefox 153: wrong answers | Its 304s |
|---|---|--:|--:|--:|--:|
| `no-cache` | `no-cache` | 8 | 337 | 0 | 174 |
| `no-cache` | `no-store` | 5 | 244 | 0 | 175 |
| `no-cache`, `Vary: Range` | `no-cache` | 14 | 219 | 0 | 175 |
| **`no-cache`, `Vary: Range`** | **`no-store`** | 0 | about 120 | 0 | about 175 |

Each half alone leaves wrong answers. The price is that chunks of a shard are still downloaded again, unless the object has a lifetime of its own.
The old default also overrode an object's `Expires`, which it now leaves in effect.
