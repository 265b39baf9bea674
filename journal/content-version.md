# A version for the content of a record

## The problem

A record's write version identified its content, and seeded the checksums of its body. A tag change is a new write, so every member stored the same bytes again, and nothing could tell that they were the same.
The gateway needs exactly that to resume a download on another node. Object versions and backups will need it too.

## Options

None of the alternatives was built.

| Option | Verdict |
|---|---|
| Compare the ETag | It is opaque below the catalog, so the store could not share the body. A client can also produce two bodies with one MD5. |
| Put it into the lineage | A plain write has none, and a copy under another key would need one only for this. |
| A field that defaults to the write version (chosen) | Existing records, their checksums and their encoding stay as they are. |

`Record.ContentVersion` takes one flag bit, and 16 bytes in the records that set it. A peer of protocol 4 cannot decode that bit, so a tag change sets it only once every member has been upgraded.
Before then it rewrites the body as it always has.

## Tests

`internal/store/content_version_test.go` covers the shared body through compaction, a crash and a rebuild, and a member whose copy is absent or damaged.
`TestTagChangeKeepsTheContentVersionOnlyInAnUpgradedCluster` and `TestDownloadResumesAfterATagChange` cover the layers above.
