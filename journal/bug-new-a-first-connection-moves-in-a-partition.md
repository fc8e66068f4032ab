# New: A client was held to a reply that its first connection had moved to

**Status:** open

**Found by:** an independent tester of the fixes to resumes and final records

**How it showed.** On real vLLM, a partition parted a scheduler from its pod and its client. It moved the stream, and completed another reply into nginx, while the
client resumed the old attempt. A second resume, after the heal, got `resume_mismatch`, 3 times of 3.

**Cause.** `_went_on_without` looks for a move of the later connection. Here it was the earlier one that moved.

**Fix.** None has been tried. The lead is to count a later connection too if the earlier one has moved, and the later was not held to it.

**Test.** `test_a_client_that_kept_its_pod_is_not_held_to_the_reply_that_its_first_connection_moved_to` and the one after it, in
`tests/api/test_two_completions.py`, are expected to fail.

**Cost.** None.

**Known issue.** On real engines, if a partition separates a stream's scheduler from both its pod and its client, a second resume after the heal can end with `resume_mismatch`, and the record can be `unknown`, or final with a reply that the client never had.
