# One expiry time broke `plenum key list`

**Found by** an independent model tester. After a key was created with the expiry `9999-12-31T23:59:59-05:00`, the list of keys was empty on every node, and the command printed `EOF`.

**Cause.** In UTC that time is in the year 10000, which `encoding/json` refuses.

**Fix.** An expiry time after the year 9999 in UTC is refused. One that an earlier release stored is listed as the end of that year.

**Test.** `TestExpiryTimeMustHaveFourDigitsInUTC` in `internal/catalog`.

**Cost.** None.
