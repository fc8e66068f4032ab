# New: After a link fell, requests were accepted and then late

**Status:** given up, for prompts that are late on a sound link too

**Found by:** an independent tester of the core

**How it showed.** In one live run on the `herding` fleet, two urgent requests that came after the fall waited 3.9 and 2.8 s for a first token, against 1.5 s.

**Cause.** `flex` work was being recomputed then, but the simulator shows it with none. Both shared the prefix of a request whose transfer had been
revoked. A job waits for a recovery's prefill even if that makes it late, and a pod that only supplies the blocks has no task of its own, so nothing compared
that wait with the due time. The second was accepted only after 0.46 s, so it was probably admitted late on purpose, as best effort.

**Fix.** A source declines new work whose blocks would be ready after they are due. [Admitting late](../collapsed-links.md#herding-at-twice-its-load) is unchanged,
since to stop it would refuse requests that are now served in every overload. Of 38 late requests traced at three and four times the load, 36 were admitted so.
The other two were accepted as on time, and were late by 0.4 and 1.3 s.

**Test.** `tests/link/transports/test_herding.py::test_requests_that_share_the_prefix_of_one_that_is_being_recomputed_are_on_time_or_refused`.

**Cost.** Such requests are refused, or served late as best effort.

**The rest (K32).** A request that is already late now sends KV cache over a link only if that is quicker than computing it. In eight simulated runs at three and four times the load, late replies fell from 57 to 2 of 1,447, with 311 refusals both times. Those two were not traced. The expected failure now passes. Closing links to all late requests made an idle fleet refuse prompts that it can only prefill afar.

**What is left.** One later live check had 2 late requests of 46, and the next none of 56. Neither of the two used the link. One had its 6,042 tokens computed on the slow decode pod, in 5.5 s, and the other waited for that prefix. That is the late admission which `docs/fleet-file.md` describes, but the benchmark's promise is that such requests are good or refused. On that fleet such a prompt takes 3.3 s even over the fast link, against an objective of 1.5 s. We built a rule that refuses late work while a link into its region carries under a tenth of its share. Twelve cold prompts, ten seconds apart, were then all refused beside idle pods, where each is served in 5.6 s. No retry can succeed for as long as the link stays slow, so it was left out. `tests/link/transports/test_herding.py` has the expected failure.
