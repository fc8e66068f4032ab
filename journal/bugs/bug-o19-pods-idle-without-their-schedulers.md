# O19: While a region's schedulers were all down, its pods got no work

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** By reading. A test showed less than that: pods reported to other regions' schedulers once their own
had left the membership. But that took 15 to 20 s, and never happened while the store was away.

**Cause.** A pod chose whom to report to from the member list alone.

**Fix.** It also reports to every scheduler while the connections to all of its own are broken or refused, or once none
of them has answered it for 10 s, as when they are frozen. A busy pod has such answers anyway. An idle one asks one
scheduler every 5 s, and all of them if that one is silent. Time in which the pod stood still does not count. Having
remote schedulers ask the pods was rejected: in a partition each would dial thousands of them.

**Test.** `tests/scheduler/test_far_pods.py::test_a_region_whose_schedulers_are_all_down_lends_its_pods`. There is no script.

**Cost.** Meanwhile those pods' reports cross links, within their quotas. An idle pod sends and gets one small message every 5 s.
