# New: A final record lost its move when the holder of its copies changed

**Status:** fixed

**Found by:** an independent tester

**How it showed.** The store was frozen, pods were killed, and then other schedulers were frozen for 8 s. Of 46 streams that had moved, 16 had a final answer with `plan: null` and no `moved` in its timeline. Status, usage and last pods were right.

**Cause.** When a holder falls silent, the next is sent only what is unconfirmed. It had the completion and not the move, and shipped first. Nothing that is stored after a first connection's completion counts.

**Fix.** The copy of such a completion is its request's whole history, if the stream has moved. So is that of any ending of a stream that cannot be resumed, which another tester showed to be as final.

**Test.** `tests/api/test_record_safety.py::test_a_peer_that_was_not_sent_a_move_gets_it_with_the_ending`.

**Cost.** The records of a stream that moved are copied twice.
