# The proxy treated CORS preflights as writes

**Found by** an independent model tester. During a pause of one node for 8 s, every connection that sent preflights hung for the whole
pause.

**Cause.** `METH_GET` is only GET and HEAD.

**Fix.** OPTIONS takes the path of object reads.

**Alternatives.** Nothing else was tried.

**Test.** `TestProxyMovesEveryKindOfReadOffAFrozenNode/preflight`.

**Cost.** A preflight crosses the proxy twice.
