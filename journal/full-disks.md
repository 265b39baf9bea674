# Full disks and shortages of descriptors

## The problem

A full disk refused more than new content. After a reboot of a full cluster no node could finish certifying, so nobody
could delete. With one node down, reads got 507, because a write-back counted as new content. At zero free bytes the
first delete failed although it took effect, and a node did not start. `EMFILE` stopped the store like a disk error.
Each has a test that fails on the released version: `test/interleaving/full_disk_test.go`,
`TestClusterDeletesAndRebootsAtZeroFreeBytes` in `test/fault`, and `TestTransientErrorAtEveryOperationLosesNothing`.

## Certifying without space

| Option | Verdict |
|---|---|
| Store the missing records in the reserve | A node that was full for a day lacks terabytes. It would use up the reserve and still not vote. |
| Vote without them | After a reboot the node cannot know that it never acknowledged them. |
| One mark for a version range | A read names a key and no version, so the mark would cover every key: the node would not vote. |
| A suspect mark for each record (**kept**) | Exists already for damaged donors, and is the same for blobs. 500,000 marks with 48-byte keys took 88 bytes each in the log and 41 in the index, so the 4 GiB reserve holds about 30 million. |

Marks alone had two faults. A node that is full for a week and reboots would exceed that number, so a merely rebooted
node skips each record that a majority of the other voters holds: every later majority and cover meets one of those.
A disk that is known to be old takes all marks. And marks for a refused PUT, held by one node only, made that key and
its listings unreadable once that node stopped. So damage repair copies, as a write-back, what no majority holds.

A full node's anti-entropy lists only the donor's tombstones, and only if the donor's digest has changed. Comparing
digests as usual would list the whole backlog in every pass, and a range fetch would carry the bodies.

## The floor

My first idea was fractions of the reserve for each kind of write. That fails when another program takes the reserve:
all that remains is the spare space, and a read must still be answered. So the limits are in bytes of what comes next
(one segment's compaction, deletes, a flush), and the spare space counts as available.

A write-back that would go below the floor is refused, and its read gets 507. A mark in its place would keep reads in
order, but not if the only holder then lost its disk.

## The spare space

One file, released whole, works once: the program that filled the disk takes the rest of it too. It is now split into
files of 2 MiB. A write releases one and retries at once, the log preallocates half of it, and the store takes space back
before anything else may use it. While files are missing the disk counts as full, which also covers quotas, where
`statfs` shows free space.

Wrong guesses, all found by tests:

- The spare files need syncs. Without them a power loss removed the files, and the node did not start.
- Pebble's compactions must not use spare space, so I made them wait. But `pebble.Open` waits for a compaction, and the
  simulation hung in 1 seed of about 500. During Open they now fail instead.

## Transient errors

Handling `EMFILE` at each call site would miss some, and Pebble has many. One file system wrapper retries them all.
There are three exceptions.

- **Reads of content and writes of blobs** fail at once, since peers can serve them. Blob writes waited at first, and
  then outlived their callers.
- **Syncs** are never just repeated, because Linux may have dropped the pages. The log writes its frame again, a blob
  starts over, Pebble replaces a table, and its other files are rewritten from memory. The test's file system zeroes
  unsynced data when a sync fails. The sync of a replayed segment has nothing to write again, so it removes the witness.
- **Open** starts over instead of waiting. Pebble holds its mutex there, and sleeping under it froze the tests' clock.

## Refused writes on a minority

`TestFullDiskRefusesWritesAndServesReadsAndDeletes` once never converged. After a delete, the nodes regain space up to
a second apart, because each frees bodies and restores its spare files on its own timer. In that second the client's
writes got 507, yet the first node stored each of them. It was full again before the others had space, so it could not
copy what they acknowledged, and they filled up copying its refused objects. A lab whose instruments keep sending to a
full cluster would likewise lose the space of every node that still had some, a newly enlarged one too.

| Option | Verdict |
|---|---|
| Wake the timers at a delete | Shortens the window in this test, and does nothing for an enlarged disk. |
| Remove a refused write from the minority | A read may have seen it, so it needs a round of the write protocol, on full disks. |
| Report free space in each reply to a proposal | Exact, but a `statfs` and a wider query for every write of a healthy cluster. |
| After a refusal, ask for the members' status before each object (**kept**) | One atomic load while there is space. Each node still sends the writes that it began before its first refusal. |

Of ten refused writes through one node, the node with space stored ten before and stores one now.

The test passed 48 of 48 runs while its nodes started together, and failed 7 of 30 once they started up to a second apart.
With the status check alone it passed 96 of 96 such runs.
The status of the failures showed a second fault: no node reported a full disk. A body was written while there was space,
took the file system into its reserve, was refused by the commit for that reason, and was freed again. Anti-entropy repeated
that in every pass. The commit now keeps a body that has been written, down to the floor.
