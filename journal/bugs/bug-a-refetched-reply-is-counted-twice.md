# Metrics count a reply twice if it is fetched again after a restart

**Status:** fixed

**Found by:** reading.

**How it showed.** A completed reply was resumed again after its first scheduler had restarted, and the counters had two
completions.

**Cause.** Only that scheduler's memory knew of the first.

**Fix.** A resume whose ending that scheduler allows then claims it at a second scheduler, which a hash of the request chooses. Only if both have restarted is it counted again. So is a reply that its first connection completed just before a crash, whose count was most likely lost with it.

**Cost.** One more question for each resume that ends a request.

**What failed.** We built two versions that read it, and [after a mass failover both
overloaded the store](../counting-a-resumed-reply.md). Bills do not use these counters.

**Test.** The last test in `tests/api/test_counted_once.py`.
