# New: A test's overload could end before anything had to be shed

**Status:** fixed

**Found by:** the full suite, once

**How it showed.** `test_a_live_run_counts_what_was_shed_and_what_was_disaggregated` counted no shed request. It did not in 55 more runs.

**Cause.** The test was wrong. For some seconds only the long prompts are costly enough to shed, and they are spared while their length is served near its floor. Simulated, nothing was shed in 3 of 2,000 runs of its 6 s trace.

**Fix.** The same load lasts 12 s. It still requires that some, and at most a quarter, are shed.

**Test.** That one.

**Cost.** It takes 6 s longer.
