# Marks waited for a read of every mark

**Status:** fixed

**Found by:** a model that studied the records at their limits.

**How it showed.** While reads of the marks timed out on a slow store, no recorder marked, though appends worked. Verdicts then waited.

**Cause.** Before each mark a recorder read all new marks, to learn whether it had been retired, and whether the store had gone back.

**Fix.** Only the second question must be answered first, since a mark in a store that has gone back would vouch for lost facts. If the
read takes over a second or fails, the recorder reads only its own last mark, by its sequence number. The long read goes on, and its result counts when it comes.

**Test.** `test_marks_move_while_reading_them_all_times_out` in `tests/records/test_shipping.py`, and the test after it.

**Cost.** One small read for each mark while the store is slow. A recorder that has just started must still read the marks once.
