# Throttled requests were refused beside idle prefill servers

**Status:** fixed

**Found by:** the simulation of stalling hosts

**How it showed.** With every request throttled, 12 simulated servers refused 61% while 39% of their prefill servers idled. Unthrottled, they refused 33%.

**Cause.** We had blamed the decode pool, which grows only when it is fuller than throttled requests may make it. But only 68 offers were declined for 609 refusals, so most requests found no plan at all. A throttled request went only to a server whose last report showed under 0.2 s of work. Each prefill took longer than that, and reports come every 0.2 s, so a server was sent its next one only after it had reported being nearly free.

**Fix.** While over a fifth of a region's prefill servers idle, that limit is one interval between reports longer. The same servers then refuse 47%, with 22% idle. The rest is the room that throttled requests must leave for others.

**What failed.** Sending throttled requests to standby servers before any decline left 58% refused. Lengthening the limit from 12% idle refused 45%, but cost 0.2 to 1.7 points of `peak` in four runs of four. With no limit on the wait, 44% were refused, and pods declined 3,134 offers in place of 34.

**Test.** `tests/scheduler/test_stalling_hosts.py::test_throttled_requests_are_not_refused_while_a_quarter_of_the_prefill_servers_idle`.

**Cost.** Some more offers are declined. `sim --fleet servers --scale 0.0125 --warmup 20 --seconds 25` was 93.4 and 93.5% good on seeds 41 and 42, against 93.3 and 93.8%.
