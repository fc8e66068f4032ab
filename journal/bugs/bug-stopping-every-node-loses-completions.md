# Stopping every node at once lost the last scheduler's records

**Status:** fixed

**Found by:** a model that tested records and bills

**How it showed.** Every node got SIGTERM while ten streams were open at a scheduler that hosts no recorder. The clients got
500 tokens each and `[DONE]`, and the requests became `unknown` with no tokens billed.

**Cause.** The recorders and the store stopped first. The scheduler sent its endings unsaved, and then exited with its facts
in memory.

**Fix.** [No ending is sent unsaved](../recording-before-telling.md), so those streams end with `scheduler_draining`. A
scheduler that stops with unsaved facts writes them to its own disk, and its next run ships them as it would a former trio's.

**Test.** `tests/records/test_recorder.py::test_what_nothing_took_before_a_scheduler_stopped_is_shipped_at_its_next_start`.

**Cost.** Such streams fail where they used to complete, and hold their scheduler for its whole drain. Stop the schedulers
before the store to avoid that.
