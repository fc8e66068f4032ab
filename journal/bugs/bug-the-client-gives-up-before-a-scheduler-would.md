# The client could give up before a scheduler would (A37)

**Status:** fixed

**Found by:** a model that read the manual

**How it showed.** With hundreds of streams resuming just as they were due, the client could raise up to 1.25 s early, where a scheduler's margin may be 0.84 s. This was worked out, and not seen live.

**Cause.** The time kept for raising in, and the time kept for a resume's round trip, were added together.

**Fix.** They now overlap, so the client gives up only inside the scheduler's margin.

**Test.** `tests/api/test_heartbeats.py::test_none_of_them_gives_up_before_a_scheduler_would`.

**Cost.** None.
