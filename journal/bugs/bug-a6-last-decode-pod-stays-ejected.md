# A6: The last working decode pod stayed ejected

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** One pod was ejected, and the other froze. Every stream failed beside a pod that worked.

**Cause.** Whether the region could spare a pod was asked only as it was ejected.

**Fix.** It is asked at each of the pod's statuses. An ejection is suspended while no other pod decodes, while more than a fifth of what is
left would be out, or while the region is starved (A1).

A review found that an ejected server's short streams were started again elsewhere even when no other server had memory for them, and stood
still for 11 s. Now only as many are as the region has room for.

**Test.** `tests/scheduler/test_starved_pods.py::test_an_ejected_pod_returns_when_it_is_the_last_that_decodes`, and the test after it;
`tests/scheduler/test_accepted_work_first.py::test_an_ejected_server_keeps_the_streams_that_no_other_has_room_for`.
`last_decode_pod_stays_ejected` exits with 0.

**Cost.** None known.
