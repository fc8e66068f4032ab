# A flood of long replies keeps the streams that it has begun

**Status:** open

**Found by:** the simulation of floods (K15)

**How it showed.** One tenant filled two pods' memory with long replies in 10 s, and all ten requests of a tenant that came later were refused.

**Cause.** A tenant's share was limited only while another was active, and an accepted stream cannot be taken back.

**Fix.** That case is fixed. Among several tenants, a pod grants one of them no more than 88% of its memory and decode time, by its own account. Servers of a decode pool are packed on purpose, so there the scheduler stops at 80% of the region.

**What is left.** Replies of unknown length can grow into that room. To reserve all of `max_tokens` would leave pods nearly empty, since most replies end long before it. To take memory back would end accepted streams on engines that cannot repeat them. That part is given up. Two tenants that flood together still take all the room: live, a light one then got 7 of 35 requests, where beside one it got all. A model that tested the fix found that. Keeping the room for tenants that hold little has not been tried.

**Test.** `tests/scheduler/test_floods.py`, whose last two tests are expected to fail.

**Cost.** A lone busy tenant among several loses 7% of a pod's memory and 12% of its decode time, or a fifth of a region's servers. `peak` on 108 simulated servers was 99.4% good, and 99.0% before. `Reply` has a new last field.

**What failed.** A limit from usage that is sampled each second refused short requests on an idle pod. Applying the pods' limit to servers once their region was nearly full kept room on only the last of four.
