# A rollback ignored a new binding

**Status:** fixed

**Found by:** a model that tested the operator's tools.

**How it showed.** A tenant was bound while `roll` went back to 0.3.1. Both commands succeeded, and the tenant was then served abroad.

**Cause.** The supervisor checked the settings in force once, at its trial, and an edit saw only members, which supervisors and store nodes are not.

**Fix.** No check depends on what is in force. A trial refuses a release before 0.4.0, ours refuses to take over from one, and nothing is published while one is a member.

**Test.** `test_no_release_that_would_ignore_a_tenants_geos_takes_over` in `tests/cluster/test_roll.py`. `tests/cluster/tenants/test_older_nodes.py` fails if a tenant or a model gains a setting that 0.4.0 lacks.

**Cost.** A cluster of 0.3.1 must roll to 0.4.0 first, or stop.
