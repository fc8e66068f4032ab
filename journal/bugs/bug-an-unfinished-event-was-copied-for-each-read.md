# Our client and the front copied an unfinished event for each read

**Status:** fixed

**Found by:** a model that read the code

**How it showed.** The time to read one event grew with the square of its size. An unstreamed reply is one event, and so is a run of keep-alives.

**Cause.** `EventSieve` joined each read to all that was unfinished, and searched the whole again.

**Fix.** It searches only the new bytes and the two before them.

**Test.** `tests/api/test_front.py::test_an_unfinished_event_is_not_copied_for_each_read`, and the one after it.

**Cost.** None.
