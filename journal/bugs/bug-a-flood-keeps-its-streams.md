# A flood of long replies keeps the streams that it has begun

**Status:** open

**Found by:** the simulation of floods (K15)

**How it showed.** One tenant filled two pods' memory with long replies in 10 s, and all ten requests of a tenant that came later were refused.

**Cause.** A tenant's share is limited only while another is active, and an accepted stream cannot be taken back.

**Fix.** None has landed. One trial refused a tenant's new streams once it had four fifths of the decode pods' room, whenever the fleet has several tenants. That served all ten requests, and the tests of floods and overload passed.

**What failed, or was rejected.** It also refused all 60 short requests of a lone tenant on an idle pod, in `test_other_tenants.py`. The tenant's usage is sampled once a second, so it still counted streams that had just ended. The limit must come from the pod's own account of its memory.

**Test.** `tests/scheduler/test_floods.py`, as an expected failure.

**Cost.** The trial took a fifth of a lone busy tenant's capacity.
