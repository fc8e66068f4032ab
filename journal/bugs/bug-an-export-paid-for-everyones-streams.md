# An export of usage paid for everyone's streams

**Found by** the check of the promises, and traced by a model that tested the core. A scheduler at a quarter of a core refused 9 of 30 exports, asked for once a second.

**Cause.** An export was charged all of the thread's CPU time while it waited for the store. It then paused for four times that, before its answer was sent.

**Fix.** It is charged what the thread took beyond its share since the last such work, and the pause falls before that caller's next turn. To time only the export's own steps would miss those of the tasks that it starts.

**Test.** `test_an_export_pauses_for_its_own_cpu_time_and_not_for_that_of_streams` in `tests/api/test_costly_input.py`.

Live, none of 30 was then refused. They still took up to 4.6 s, since each makes about ten round trips and one caller's run in turn.

**Cost.** The charge is an estimate. Load that falls as an export begins makes it too low, and load that rises too high.
