# New: a resume was held to a reply that its client had left

**Status:** partly fixed

**Found by:** an independent tester of the request log

**How it showed.** In a partition, clients resumed in another region and went on with a new seed, while their first connections ran on into nginx.
After it healed, one reset of the connection ended each stream with `resume_mismatch`.

**Cause.** A resume was held to the most that any connection had been sent, or to any completion, even of a reply other than the client's own.

**Fix.** For a resume with `X-Is-Latest`, an ending is left out if a later connection, up to the client's own, sent tokens of a new attempt that
was not held to it. [The same test](bug-new-a-completion-outranked-a-later-error.md) keeps such a completion from becoming final. Nothing is left out once a
final record is found.

**Test.** `test_a_client_that_went_on_with_another_reply_is_not_held_to_the_one_it_left` and
`test_a_resume_is_held_to_its_own_of_two_completions_of_one_length`, in `tests/api/test_two_completions.py`.

**Cost.** None that was measured.

**Known issue.** On real engines, a stream that went on with another reply during a partition can still end with `resume_mismatch` if the scheduler that took its resume is then killed or cut off before it has sent as much as the first connection did, or if its client does not send `X-Is-Latest`, as ours does. Only the later connection's ending shows what it was held to. The expected failure is
`test_a_client_is_not_held_to_the_reply_it_left_if_its_second_scheduler_is_killed`.
