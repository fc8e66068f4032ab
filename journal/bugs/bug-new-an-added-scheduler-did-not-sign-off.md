# New: An added scheduler that stopped for a later fleet file did not sign off

**Status:** fixed

**Found by:** two independent testers of [the fix that stops it](bug-new-an-added-node-kept-a-dropped-key.md)

**How it showed.** After `up` came back with another `boot_s`, every later hang-up at its own schedulers was `unknown`, and not final. No answer was wrong.

**Cause.** The added scheduler stopped as after a crash, so look-ups waited for it.

**Fix.** It stops in good order. That is not enough if it has only just started: it may not yet be serving, or its clock may not yet have heard the other schedulers.
To wait up to 5 s for those mended both in three live runs, but came too late to be tested further, and is not in this release.

**Test.** `tests/cluster/test_following_settings.py::test_an_added_node_that_must_stop_does_so_in_good_order`. The one after it shows the first of those two ways, and is expected to fail.

**Cost.** It exits with 0, and not 2.

**What remained.** If an added scheduler starts before an `up` whose file has changed in more than tenants and objectives, it stops without signing off, and hang-ups stay `unknown` until you start it again.

**Closed** by [the new records](../settling-from-the-log.md). No outcome waits for a scheduler any more, so there is nothing to sign off from (`tests/api/test_outcomes.py::test_a_scheduler_that_is_gone_is_not_waited_for`).
