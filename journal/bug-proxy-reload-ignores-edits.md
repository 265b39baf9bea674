# A reload of the proxy ignored edited addresses

**Found by** an independent model tester. After all seven addresses had changed, with a reload each, every request got 503.

**Cause.** `presetenv` sets only unset variables, and HAProxy's master executes itself again with those of its first start.

**Fix.** The file records which variables it has set, and unsets them when it is next read. Those from the real environment stay.

**Test.** `TestProxyReloadAppliesEditedAddresses` in `test/knownbugs`.

**Cost.** A master that was started with an earlier file needs one restart.
