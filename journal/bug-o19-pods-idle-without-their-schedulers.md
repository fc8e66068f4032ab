# O19: While a region's schedulers were all down, its pods got no work

**Status:** partly fixed

**How it showed.** By reading. A test showed less than that: pods report to other regions' schedulers once their own
have left the membership. But that takes 15 to 20 s, and never happens while the store is away.

**Cause.** A pod chose whom to report to from the member list alone.

**Fix.** It also reports to every scheduler while the connections to all of its own are broken or refused. A frozen
scheduler gives no such sign. The best lead is for schedulers to answer a pod's status now and then. Having remote
schedulers ask the pods was rejected: in a partition each would dial thousands of them.

**Test.** `tests/scheduler/test_far_pods.py::test_a_region_whose_schedulers_are_all_down_lends_its_pods`, whose last
case is expected to fail. There is no script.

**Cost.** Meanwhile those pods' reports cross links, within their quotas.

**Known issue.** If all of a region's schedulers freeze or vanish without closing their connections, other regions
cannot use its pods for about 20 s, or for as long as the store is away too.
