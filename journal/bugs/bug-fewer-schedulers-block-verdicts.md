# Running one scheduler fewer blocked verdicts

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** After `up` went from three schedulers to two, cancelled requests became `unknown`, and were not final.

**Cause.** The node that left never closed its trio, and the seconds of a restart were covered only once all three had marked
past them.

**Fix.** A recorder that stops in order refuses further stamps, ships what it has, and writes a closing mark. That speaks for
all the time until its next run is in the log, and that run takes no stamp before then. Peers say in their beats who has
closed, so an old or empty disk cannot hide it.

**Test.** `test_changing_the_number_of_schedulers_leaves_no_gap` and
`test_a_recorder_that_has_closed_takes_no_resume_until_the_log_lists_it` in `tests/records/test_regrouping.py`.

**Cost.** A recorder that stopped while the store was there, and starts while it is away, saves no resume until it is back.
`RecorderBeat` has one more field.

**What was rejected.** Letting the next run vouch for the pause from its own disk is unsound. A snapshot from the clean stop
would hide a run that never reached the log.
