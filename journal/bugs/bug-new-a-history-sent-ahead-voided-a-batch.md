# New: A holder confirmed a batch of copies and never logged it

**Status:** fixed

**Found by:** an independent tester

**How it showed.** The store was frozen, and replies completed, some of which could not be resumed. Their scheduler's disk was wiped 9 to 14 s later, with other regions in reach throughout. In four runs, 12 to 23 of 360 completed replies were `unknown` for good. In other runs, 15 of 1,646 that had been resumed and seen complete became `cancelled`, as final.

**Cause.** [An earlier fix](bug-new-a-completion-overtook-its-move.md) sends a completion ahead with its request's history. If that completion was also first in the next batch, the two messages had the same key.
The holder took the batch for the same message, grown at its end, and logged only what lay beyond the history's length.

**Fix.** A message that was sent ahead has a key of its own. The history was meant to go only with a stream that had moved, but the test for that was always true, and is gone.

**Test.** `tests/api/test_record_safety.py::test_a_holder_logs_all_of_a_batch_that_begins_with_a_completion_that_was_sent_ahead`. The tester's case now keeps 360 of 360, and 495 of 495 that were resumed.

**Cost.** A holder may log such a completion once more.
