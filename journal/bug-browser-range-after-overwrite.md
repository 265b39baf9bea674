# After an overwrite, a browser returned old or misplaced bytes

**Found by** an independent model tester, with Chromium and the manual's `readRange`, without a fault.

**Symptoms.** A viewer read a range of a shard, which was then overwritten. The same range gave the old bytes, labeled `quorum`. Another range gave the whole new
object, which the example took for that range. Under load, 12 of 3,420 reads had a truncated body.

**Cause.** Responses had `Last-Modified` and no `Cache-Control`, so a browser reused them for a tenth of the object's age. Chromium also assembles ranges from its cache
and adds `If-Range` by itself. Each response was valid HTTP, and Amazon S3 sends the same.

**Fix.** An object without its own `Cache-Control` is sent to a browser with `no-store`. A browser is recognized by `User-Agent`, since a page on plain HTTP
sends no `Sec-Fetch-*`. Other clients get no default, because some would store it as the metadata of a copy. The example also requires 206 and bypasses the cache, for objects that have their own value.

The first fix sent `no-cache` for whole objects, to keep the 304s. A second independent model tester broke it in 7 of 7 cases: Chromium resolves a later range
against the cached size, and so returned the wrong end of a shard that had grown.

**Test.** `TestBrowserCacheHidesNoOverwrite` in `test/clients`. Without the fix, Chromium's second range had status 200, and with the first fix the shard's range had other bytes.

**Cost.** A viewer without a cache of its own downloads each tile that it shows again. Each GET looks up one more request header.
