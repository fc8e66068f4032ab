# Streams timed out after a preemption on crowded cores

**Status:** fixed

**Found by:** the check of the promises

**How it showed.** A pod with thousands of streams vanished, its schedulers fell silent, and their clients resumed elsewhere. Of those that sent no text back, 496 timed out.

**Cause.** The scheduler that a client left had the only copy of its tokens, and threw them away. The resume then decoded up to 1,600 tokens again, for which it had no time. That is from reading, and a simulation with a pause of 3 s repeats it.

**Fix.** A scheduler keeps those tokens for a minute. A resume that is far behind asks its witnesses for them each second, and they are checked against the client's digest.

**Test.** `tests/scheduler/test_mass_failure.py::test_it_does_if_its_scheduler_only_fell_silent`. The live scenario passed on four cores even before the fix, with 12 resumes, so it does not confirm it.

**Cost.** Up to 32 MiB of tokens at each scheduler, and two new messages. Real engines gain nothing, since they make a reply again from its start.

**What is left.** Recoveries that wait for room [keep their scheduler busy](bug-waiting-recoveries-flood-their-scheduler.md), which may be why it fell silent.
