# Claims were lost on a dead trunk

**Status:** fixed, but for further claims while both trunks freeze

**Found by:** a model that tested trunks on a live cluster

**How it showed.** A resume in another region computed its reply again if the scheduler that had failed was also the relay. No token was wrong.

**Cause.** A claim's wait ended before a frozen relay on an idle trunk was found out. With two deaths, [the scheduler stayed on a dead trunk](bug-a-scheduler-stayed-on-a-dead-trunk.md).

**Fix.** A claim goes by the standby too, and the pod drops the copy.

**Test.** `test_a_claim_comes_once_and_at_once_though_relays_of_an_idle_trunk_have_failed` in `tests/link/test_trunks.py`. The next test is expected to fail.

**Cost, and what failed.** Each claim is one more small message. Sending it directly as well covered two freezes, but a collapsed link makes many clients resume, and 27 connections opened where the bound is 4.

Sending it directly only if nothing comes from that region for a round trip and 60 ms still opened 23, since clients resume at schedulers whose trunks were idle. So a scheduler does that for one claim in 10 s.
That pod is the one that its probe would dial next, and the collapsed link has 4 connections after 14 s and 5 after 30 s, just as without it.
