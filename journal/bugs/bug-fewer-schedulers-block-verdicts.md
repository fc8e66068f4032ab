# Running one scheduler fewer blocked verdicts

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** After `up` went from three schedulers to two, cancelled requests became `unknown`, and were not final.

**Cause.** The node that left never closed its trio, and the seconds of a restart were covered only once all three had marked
past them.

**Fix.** A recorder that stops in order refuses further stamps, ships what it has, and notes that on its disk. Its next run
vouches for the pause, if a peer confirms that no run came between. That guards against a disk which has gone back to the
stop. A recorder that is closing an old trio has no peer to ask, and takes its disk's word.

**Test.** `tests/records/test_regrouping.py`, and `TrialWithStops` in `tests/records/test_recorder_faults.py`.

**Cost.** `RecorderBeat` and a recorder's mark file each have one more field.

**What was rejected.** The first fix wrote a closing mark at every orderly stop, and let the next run take no stamp until the
log listed it. A model that tested it found that schedulers which then started without the store served no resume. In 2 of
400 seeded runs, marks also passed a resume that the log lacked.
