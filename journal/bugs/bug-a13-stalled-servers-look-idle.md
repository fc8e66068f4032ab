# A13: Stalled prefill servers looked idle, and went on granting

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Two servers of four ran a thousand times slower and reported full speed. 16 of 357 accepted requests ran out of time.

**Cause.** A pod measured its speed only when a prefill returned, and took an overdue batch to be about to end.

**Fix.** A batch that is over half a second overdue counts towards the slowdown while it runs, and is expected to take as long again. An
idle pod remembers a slowdown of at most 4, so that it is soon tried again.

A review found the same among servers that decode. A stalled one looked the fullest, so it kept its place in the decode pool and was sent
recoveries. With four of eight stalled, 108 of 120 requests were refused and 5 accepted ones ran out of time, beside four idle servers. A server
that is too slow now leaves the pool, and a recovery's plan counts its slow steps. All of them complete.

**Test.** `tests/scheduler/test_accepted_work_first.py::test_stalled_servers_say_so_and_get_no_more_work`, and
`test_stalled_servers_leave_the_decode_pool_to_those_that_work`.
`stalled_prefill_servers_look_idle` exits with 0.

**Cost.** None known.
