# A pod with short stalls was never ejected

**Status:** fixed

**Found by:** the simulation of stalling hosts

**How it showed.** A decode server stood still for 80 ms in every 170, and kept its 58 streams.

**Cause.** Schedulers judged it by the lateness of its statuses. A late status sets the time of the next, so statuses fall into step with the stalls, and under 3% were late.

**Fix.** A pod reports the share of its own timers that are over 25 ms late. It is ejected at 20%, if three quarters of the other working pods are under 4%, and it is not just short of CPU. That server lost its streams within 4 s. With all 24 servers of a region stalling, none was ejected on two seeds.

**What failed.** Counting late statuses in place of summing their lateness caught two of five rhythms of stalls, and the fix catches three. The other two make under an eighth of the timers late, so few tokens wait for them. [Preferring steady hosts](../holding-a-region-live.md#what-lost) cost half a point.

**Test.** `tests/scheduler/test_stalling_hosts.py::test_streams_leave_a_decode_server_that_stalls_half_of_the_time`.

**Cost.** One byte in each status.
