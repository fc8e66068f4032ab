# A44: A burst at several schedulers takes several buckets

**Status:** open

**Found by:** a model that read the manual

**How it shows.** A tenant that asks N schedulers in one second can get N times its tokens a minute, and then waits out the debt. Each side of a partition allows the whole limit, and a restart of every scheduler forgives the debt. While two processes share a port, each allows `max_streams`.

**Cause.** Each scheduler admits from its own count, which others learn within 3 s, and which is on no disk.

**Why it is not fixed.** An exact count needs each request to wait for one owner, and serving must go on through a partition. Dividing a bucket among N schedulers would refuse a prompt of more than an Nth of it, and most of the limit of a tenant that uses one scheduler. Neither was built. Saving the levels, and passing counts of streams to an interim, are possible, and were not tried. A scheduler [no longer forgets its own count](bug-paused-scheduler-refills-token-limits.md).

**Test.** `tests/scheduler/test_usage_exchange.py::test_a_burst_at_several_schedulers_takes_only_one_bucket` is expected to fail.
