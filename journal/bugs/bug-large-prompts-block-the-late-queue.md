# One tenant's large prompts held up others in the late queue

**Status:** fixed

**Found by:** a model that tested the core against the promises

**How it showed.** Beside three to eight prompts that waited for memory, another tenant's burst took 27 to 30 s, and not 2.5 s.

**Cause.** Only the eight oldest requests asked, whoever's they were. Each offer also made the pod look full until its next report, and the oldest always asked first.

**Fix.** Tenants take turns, and within a turn the request that was declined most asks last.

**Test.** `tests/scheduler/test_other_tenants.py`.

**Cost.** None.
