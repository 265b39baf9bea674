# Restoring a node erased its audit log

**Found by** an independent model tester, who followed the manual.

**Symptom.** After the restore of one node, its audit log lacked every line since the backup. No peer has those lines.

**Cause.** The procedure deleted the whole data directory, which contains `audit/`. Only the procedure for the whole cluster had a warning.

**Fix.** Both procedures keep `audit/`, and the copy replaces no newer file. A host without that directory gets the backup's.

**Test.** `TestRestoresKeepTheAuditLog` in `test/clients` runs the manual's commands.

**Cost.** Rotated files of the backup return beside the newer ones, until the node deletes its oldest files.
