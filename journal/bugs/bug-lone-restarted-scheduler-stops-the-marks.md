# A scheduler that restarted alone stopped the marks' time

**Status:** fixed

**Found by:** a model that tested the operator's procedures.

**How it showed.** Its dead trio seemed 18 s behind for good, so it could not be retired and no alert named it. The store was
reported as unwritable.

**Cause.** A scheduler whose clock no peer had confirmed marked no time.

**Fix.** It marks the newest time in the log plus what has passed since it read that, which is right whatever its wall clock
says.

**Test.** `test_a_scheduler_that_restarts_alone_shows_how_long_its_trio_has_been_silent` in
`tests/records/test_departures.py`.
