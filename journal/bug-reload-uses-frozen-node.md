# A reloaded proxy sends writes to a frozen node (open)

**Found by** an independent model tester. With one of seven nodes frozen for 7 s, a reload left 5 to 7 of 8 writers without a response until their timeout
of 20 s. Nothing was lost. The configuration of 4560ac0 has it too.

**Cause.** A new HAProxy process uses every server until its first check has failed. The frozen node's kernel accepts the request, and the proxy never resends a write.

**Not fixed.** These were considered, and not tried:

- `load-server-state-from-file` needs a control socket, and a reload command that saves the state. HAProxy's service unit is not part of Plenum.
- `on-marked-down shutdown-sessions` would also end the requests of a draining node.
- Holding writes until the first checks have ended is a delay in the proxy. It would either hide a late write from the node, or make it refuse overwrites after every reload.

**Test.** `TestReloadedProxySendsNoWriteToAFrozenNode` in `test/knownbugs` is expected to fail.
