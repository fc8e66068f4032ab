# A scheduler stayed on a dead trunk

**Status:** fixed, unless every node that the scheduler asks is frozen

**Found by:** a model that tested trunks on a live cluster

**How it showed.** When both trunks lost a relay soon after a link's stall, or together with a pod, far streams paused for 9 to 16 s, though their pods lived.

**Cause.** The scheduler ignored the second death, and probed the direct path at one pod, once in 10 s.

**Fix.** It remembers which relays are down until they answer again, and goes directly once each trunk has one. A timely answer on the trunk restores its direct probe, which now also asks two schedulers that are not relays.

**Test.** `test_the_loss_of_both_trunks_soon_after_a_links_stall_is_a_short_pause` and the next test, in `tests/link/test_trunks.py`. One case is expected to fail: if the pod and the schedulers that it asks all freeze silently, the next probe comes 10 s later.

**Cost, and what failed.** While a relay is down, the trunks are probed every second. Probing three pods in turn opened 12 connections on a collapsed link, where the bound is 4.

Asking the three pods that spoke last at once passes that case too, and opened 12 connections in 14 s and 15 in 30 s, against 4 and 5. Until some node answers, those freezes look just like a collapsed link, so each further node that is asked is a further dial on one.
