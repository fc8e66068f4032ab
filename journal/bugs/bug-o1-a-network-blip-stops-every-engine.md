# O1: A short network fault made the controller stop every engine

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** The machine with the controller and the store lost its network for 40 s. The pods served on, and the
controller then ran `stop` for all of them.

**Cause.** A pod that was out of the membership was given up if any member of its region was still listed, and the
controller is one.

**Fix.** The controller now asks the schedulers about pods that it does not hear (`Prices.unheard`, `Demand.hears`). The
provider gives a pod up only while all of its region's schedulers are heard, and none sees it serving. A boot does not
time out while its pod may be serving unheard. If only some schedulers are heard, replacements are rented first.

**Test.**
`tests/providers/test_commands.py::test_a_pod_that_may_be_serving_is_not_stopped_for_being_out_of_the_membership`, and
`tests/controller/test_keeping_pods.py::test_pods_that_an_unheard_scheduler_may_be_using_are_replaced_before_they_are_ended`.
`network_blip_stops_every_engine` exits with 0.

**Cost.** Two messages have one more field. A pod that says goodbye is replaced after about 20 s, where it was 10. While
one of its region's schedulers is away a dead pod is stopped after 3 to 15 minutes, and while all are, not at all.
