# New: Two late tries in a partition became the record of a reply that their client never had

**Status:** fixed

**Found by:** an independent tester of the fix for [rival replies](bug-new-a-first-connection-moves-in-a-partition.md)

**How it showed.** On real vLLM, a proxy delivered two resumes that their client had given up, on the far side of a partition. The client went on with another reply, and got
`resume_mismatch` after the heal. The final record said `completed`, with the late tries' length, 3 times of 3.

**Cause.** A try that knew of a later reply than the client's was taken to have known the client's too. The second late try knew only of the first.

**Fix.** What a try knew is followed back, from each reply to the one that it knew of. If that passes over the client's reply, the try is apart from it. With no fault it passes over none.

**Test.** `test_late_tries_that_know_only_of_each_other_are_no_part_of_the_reply`, in `tests/engine/vllm/test_rival_replies.py`.

**Cost.** None.
