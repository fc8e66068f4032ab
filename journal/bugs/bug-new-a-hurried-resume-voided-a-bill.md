# New: One resume just before the deadline could void a bill

**Status:** fixed

**Found by:** an independent tester of the fix for [rival replies](bug-new-a-first-connection-moves-in-a-partition.md)

**How it showed.** With no fault, in two regions 250 ms apart, a client read a whole reply of 300 tokens. About 1.6 s before the deadline it resumed in the other region from its first event,
which it called its latest. The final record said `failed`, with no tokens, 12 times of 12.

**Cause.** The rule counts on each connection knowing all before it, unless there is a fault. But a resume waited for the others only a quarter of the time that it had left, which was less
than a round trip. It then went on as if it were cut off, and began a rival reply.

**Fix.** A resume that may go on without an answer first waits four of the fleet's longest round trips, and at least 0.3 s. That is enough to read the store. If it has less time than that, and has not
heard all, it asks no pod.
At first that left out resumes without `X-Is-Latest`, which can do without one scheduler's answer once they have read the store. A second tester voided a bill with those, 9 times of 10. It now holds for all.

**Test.** `test_a_resume_with_little_time_to_hear_of_a_completion_cannot_undo_it`, in `tests/engine/vllm/test_rival_replies.py`, and `test_nor_can_one_from_an_earlier_event_while_the_completion_is_on_its_way`.

**Cost.** On real engines, while a scheduler is silent, a resume near its deadline waits that long where it waited less. One with less time left gets `resume_timed_out`, unless its reply is complete and kept.
With a round trip of over 0.19 s, any resume then waits longer than the 0.75 s that it did.
