# Request bodies

## The problem

`xml.Unmarshal` drops attributes and stray text, keeps the last of repeated elements, and stops after the first document.
A rule with `<Filter Prefix="a/"/>` thus expired a whole bucket. Each request type had its own checks for some of these
cases, and each missed others. `encoding/json` keeps the last of repeated keys and matches names in any case. It also
decodes `null` as the empty string, so `"s3:prefix": null` made the whole bucket listable.

## Options

| Option | Verdict |
|---|---|
| More catch-all fields and slices in each request type | The existing design. A forgotten field fails silently. |
| Validate against a schema, then unmarshal | Two descriptions of each request, and two passes over up to 4 MiB |
| **Decode the tokens of `encoding/xml` into the request's struct, and refuse the rest** | Chosen: a new type is strict without any code |
| **The module that mirrors `encoding/json/v2`** | Chosen for JSON. Go 1.26 has that package only as an experiment. |

The root's namespace is not checked, since clients omit it; a child must not have another. Stored policies are still read
with the tolerant parser, so an upgrade does not make a public bucket private.

## A refused DeleteObjects

Beside tile reads, a DeleteObjects was split into writes of 256 keys, each authorized by itself. A later one could be
refused after an earlier one had deleted keys, and the client got 403. It is now one write, paced before it starts. That
brings back index batches of 1,000 records beside readers ([scheduler.md](scheduler.md)); their effect on GET latency
was not measured again. Conditional deletes remain separate writes, and get a result each unless one error describes all.
