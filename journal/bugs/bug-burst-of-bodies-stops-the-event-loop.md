# On real engines, one tenant's burst stopped a scheduler's event loop

**Status:** fixed

**Found by:** the campaign through the API, once a look-up's `429` needed a cause (seed 6000127).

**How it showed.** A scheduler that the campaign had slowed to 30 ms a request parsed about a thousand queued bodies in one
turn of its loop, and did nothing else for 30 s. It was seen only in virtual time. At a real scheduler's speed the pause would be far shorter.

**Cause.** For real engines a body is parsed in a task. The gate times only the start of that task, so it let a whole queue in at once.

**Fix.** Costly work is paced where it is done. While a tenant has no CPU credit, its tasks parse one body at a time, with a turn of the loop between them.

**Test.** `tests/api/test_bursts_of_parsing.py`. Another tenant waited 2.3 s, and now waits less than 0.3 s.

**Cost.** Two turns of the loop for each step of parsing, only for a tenant that is over its share.
