# One page of a member's lost keys could outlast every timeout

**Found by** a model developer, from reading, and reproduced in a test of the store with slow reads. It was not run at full scale.

**How it showed.** A recovering member lists each donor's damaged keys, with a timeout of 15 s for each page. While a donor copies back a lost disk, its first keys are
repaired already, so the first page read up to twice as many index entries as there were lost records: tens of millions. Each attempt began again.

**Cause.** Only a short page could end the listing, so a page had to search until it was full.

**Fix.** In protocol 4 the request bounds each scan at 524,288 entries, and a page that reaches the bound names the key at which the next one starts. A peer of an earlier
release still gets whole pages.

**Tests.** `TestEachPageOfLostKeysEndsWithinATimeout` in `internal/store`, and `TestDamageListingContinuesAfterAShortPageWithACursor` in `internal/repair`.

**Cost.** With more lost records than the bound, a listing reads all entries once: about 350 more calls for 180 million keys.
