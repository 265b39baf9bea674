# `plenum verify` promised a repair that a start does not make

**Found by** an independent model tester, who followed the manual.

**Symptom.** `verify` reported a corrupt tile, and said "start the node to repair them". After the start the tile stayed corrupt.

**Cause.** `verify` changes nothing, and a start reads no bodies. Only a read or the scrub finds corrupt content.

**First attempt.** The message and the manual said that, and how to make the scrub faster. That left the operator to tune a scrub that might already have passed the damage.
Advising a GET of each damaged object through that node was tried before it. In 2 of 5 runs, three minutes of GETs found nothing; a node may take the
content from any peer.

**Fix.** `verify` writes the keys with corrupt content, and one flag each for the log and the index, to `VERIFY-FINDINGS`. A start reads those parts again with the code of the scrub, which marks, rewrites or rebuilds as usual.

| Option | Verdict |
|---|---|
| `verify` commits damage marks | It would need to open the store for writing, which replays and upgrades it. A commit would also make the disk disagree with its witness or its backup. |
| The node marks the listed keys without reading them | A list from before a repair, or from a read error that has ended, would make intact copies uncountable. |
| Restart the scrub at the damage | One position cannot cover scattered keys. |
| A list of hints that the node checks (chosen) | An outdated or corrupt file costs only reads, so it needs no checksum and no binding to a commit. |

A key on an absent disk stays in the list until the disk returns or the key has been copied back. `verify` writes nothing if it finds nothing, and `--read-only` keeps a backup unchanged.

**Tests.** `TestAdviceOfVerifyRepairsACorruptTile` in `test/clients`, and `internal/store/findings_test.go`.

**Cost.** A start looks for one more file. A flag makes it read the whole log or index once, at the pace of compaction.
