# SIGTERM did not end a node with a hung body disk

**Found by** an independent model tester.

**How it showed.** With one frozen body disk and writes through other nodes, the node logged `draining` and kept running.

**Cause.** The node waited without a timeout for its peer handlers and background jobs, which were in system calls on that disk. It never reached `Store.Close`, which has a timeout.

**Fix.** After the drain, a node that stops waits 5 s for all layers above the store, and then closes the store. That is safe for the calls that remain: the store refuses new ones, and keeps its index,
its files and its lock until the running ones have returned. A reopening still waits, because it needs that lock.

**Test.** `TestStopDoesNotWaitForAPeerRequestOnAHungDisk` in `internal/node`.

**Cost.** Such a stop exits with an error and leaves the pid file, as a kill does.
