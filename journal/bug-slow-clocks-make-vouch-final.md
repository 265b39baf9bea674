# Slow clocks made a vouch for old disks final

**Found by** an independent model tester, as a lead.

**Symptom.** With the clocks of the vouched nodes an hour slow, a returning current disk did not
[overrule the vouch](bug-vouch-for-old-disks-revives-deleted-objects.md), and all deleted objects returned.

**Cause.** A fork is final once its absent members have recovered. That was inferred by comparing their incarnations with that
of the fork, which come from different clocks.

**Fix.** An absent member marks itself in the fork when it completes a recovery. Storing its last known incarnation in the fork
would not do: the old disks do not know of its later reboots.

**Test.** `TestCurrentDiskOverrulesVouchWithSlowClocks` in `test/interleaving`.

**Cost.** One more field per fork, within protocol 4 and format 3.
