# Stopping every node at once lost the last scheduler's records

**Status:** fixed

**Found by:** a model that tested the operator's procedures

**How it showed.** Every node got SIGTERM while ten streams were open at a scheduler that hosts no recorder. The clients got
500 tokens each and `[DONE]`, and the requests became `unknown` with no tokens billed.

**Cause.** The recorders and the store stopped first. The scheduler sent its endings unsaved, and then exited with its facts
in memory.

**Fix.** [No ending is sent unsaved](../recording-before-telling.md). A scheduler that drains asks its trio to keep running,
until it has no streams or sees that the store is not stopping too. If it still has unsaved facts as it exits, it writes them
to its own disk, and its next run ships them as it would a former trio's.

**Test.** In `tests/records/test_recorder.py`:
`test_a_recorder_that_is_stopped_with_the_store_waits_for_a_scheduler_that_drains` and
`test_what_nothing_took_before_a_scheduler_stopped_is_shipped_at_its_next_start`.

**Cost.** There is one more kind of message. A recorder's node takes 0.3 s longer to stop, and some seconds longer if another
scheduler has just begun to drain.

**What failed.** Holding the endings was not enough. Nothing was then untrue, but all ten streams hung at their last token,
in a stop with no fault.
