# An idle pod's drain took all of its time

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** Under `up`, `drain POD --within 45` took 47 s with no stream.

**Cause.** It only gave the emulated cloud's notice, and waited for that to run out.

**Fix.** Rule 6. The pod is told to drain, as it is elsewhere, and is given back once it has exited.

**Test.** `tests/dashboard/test_commands.py::test_a_pods_drain_counts_the_streams_that_it_cuts_at_once_and_waits_for_no_idle_pod`.

**Cost.** Streams that can move do so at once.
