# `haproxy -sf` crashes the previous proxy process (open)

**Found by** an independent model tester. Without a master process, each of 8 reloads of HAProxy 2.6.12 ended the previous process with `SIGSEGV`, and
cut off its requests. No answer was wrong. A reload through a master process, as `systemctl reload haproxy` does it, passed.

**Cause.** An assertion in HAProxy's `pause_listener`. From its trace, the new process cannot bind the configuration's `abns@` listeners, and so
makes the previous one pause them.

**Not fixed.** The assertion fails for any `abns@` listener, and the configuration language has no value that differs between two processes,
from which to make a name. Other kinds of listener were considered, and not tried. Socket files need a writable directory, and two proxies in
different network namespaces would silently take over each other's reads. Loopback ports would be shared in the same way by two proxies on one
host. The manual names the reload that works.

**Test.** `TestProxyWithoutAMasterProcessSurvivesAReload` in `test/knownbugs` is expected to fail.
