# A second stop without the store lost unsaved facts

**Status:** fixed

**Found by:** the campaign through the API.

**How it showed.** A scheduler that reached nobody was stopped, started and stopped again. It logged that some facts could not
be saved.

**Cause.** Both runs used one folder, whose lock the second held while it tried to ship the first run's facts.

**Fix.** Each run has a folder of its own.

**Test.** `test_what_nothing_took_before_a_scheduler_stopped_is_shipped_at_its_next_start` in `tests/records/test_recorder.py`
now stops twice.
