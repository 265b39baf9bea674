# After an overwrite, a browser returned old or misplaced bytes

**Found by** an independent model tester, with Chromium and the manual's `readRange`, without a fault.

**Symptoms.** A viewer read a range of a shard, which was then overwritten. The same range gave the old bytes, labeled `quorum`. Another range gave the whole new
object, which the example took for that range. Under load, 12 of 3,420 reads had a truncated body.

**Cause.** Responses had `Last-Modified` and no `Cache-Control`, so a browser reused them for a tenth of the object's age. Chromium also assembles ranges from its cache
and adds `If-Range` by itself. Each response was valid HTTP, and Amazon S3 sends the same.

**Fix.** An object without its own `Cache-Control` is sent to a browser with `no-cache`, and a range of it with `no-store`. A browser is recognized by `User-Agent`, since a page on plain HTTP
sends no `Sec-Fetch-*`. Other clients get no default, because some would store it as the metadata of a copy. The example also requires 206 and bypasses the cache, for objects that have their own value.

**Test.** `TestBrowserCacheHidesNoOverwrite` in `test/clients`. Without the fix, Chromium's second range had status 200.

**Cost.** A viewer sends a conditional GET for each cached tile that it shows again, and downloads a range again. Each GET looks up one more request header.
