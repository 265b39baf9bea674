# `plenum verify` promised a repair that a start does not make

**Found by** an independent model tester, who followed the manual.

**Symptom.** `verify` reported a corrupt tile, and said "start the node to repair them". After the start the tile stayed corrupt.

**Cause.** `verify` changes nothing, and a start reads no bodies. Only a read or the scrub finds corrupt content.

**Fix.** The message and the manual say that, and how to make the scrub faster.

Advising a GET of each damaged object through that node was tried first. In 2 of 5 runs, three minutes of GETs found nothing; a node may take the
content from any peer.

**Not done.** Storing the findings for the next start: `verify` promises to modify nothing, and also runs on backups.

**Test.** `TestAdviceOfVerifyRepairsACorruptTile` in `test/clients` requires that the start repairs nothing, and that a faster scrub does.

**Cost.** None.
