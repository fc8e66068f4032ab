# Entries on their way overran the room that is kept for verdicts

**Found by** CI. `test_many_recorders_leave_room_for_marks_and_go_on_once_the_log_is_trimmed` failed once: nine recorders took 55% of the kept room, where their share is half.

**Cause.** A node that learnt how full the log was forgot all that it had spent before it asked. But the answer did not count the entries that were still on their way. With a slow store and many appends at once, nothing bounded the excess.

**Fix.** An answer frees only the bytes whose appends had ended when it was asked for, and an entry must fit in what is left. An allowance now counts compressed bytes, as the store does.

**Test.** `tests/records/test_room.py` needs no server and no clock. Five of its fifteen cases failed before.

**Cost.** A node has at most its allowance on its way to one partition. In the largest fleets that is about 250 KB for each recorder.
