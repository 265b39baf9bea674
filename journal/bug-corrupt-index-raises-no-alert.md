# A corrupt index raised no alert

**Found by** an independent model tester, who changed eight bytes of a stopped node's index. The node rebuilt it and was `Healthy`. Only its log
showed that the disk corrupts data.

**Cause.** The alert on corruption counted only records that peers had repaired.

**Fix.** A gauge has the time of the rebuild, and `PlenumIndexRebuilt` fires for an hour. A counter was not tried, because `increase` misses
a rebuild that precedes the first scrape.

**Tests.** `TestMetricsHaveTheTimeOfARebuild` in `internal/store`, and a case in `deploy/alerts_test.yml`.

**Cost.** None. A restart within that hour ends the alert early.
