# Metrics count a reply twice if it is fetched again after a restart

**Status:** given up

**Found by:** reading.

**How it showed.** A completed reply was resumed again after its first scheduler had restarted, and the counters had two
completions.

**Cause.** Only that scheduler's memory knew of the first.

**What is given up.** Only the log outlasts a restart. We built two versions that read it, and [after a mass failover both
overloaded the store](../counting-a-resumed-reply.md). Bills do not use these counters.

**Test.** The last test in `tests/api/test_counted_once.py` is expected to fail.
