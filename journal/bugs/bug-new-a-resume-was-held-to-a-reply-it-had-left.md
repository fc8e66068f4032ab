# New: a resume was held to a reply that its client had left

**Status:** fixed

**Found by:** an independent tester of the request log

**How it showed.** In a partition, clients resumed in another region and went on with a new seed, while their first connections ran on into nginx.
After it healed, one reset of the connection ended each stream with `resume_mismatch`.

**Cause.** A resume was held to the most that any connection had been sent, or to any completion, even of a reply other than the client's own.

**Fix.** [Its event id names its reply](bug-new-a-first-connection-moves-in-a-partition.md), and endings from before that reply began are left out. Nothing is left out once a
final record is found. At first that was worked out from the later connection's ending, which a kill could lose, and only with `X-Is-Latest`.

**Test.** `test_a_client_that_went_on_with_another_reply_is_not_held_to_the_one_it_left` and the two after it, in `tests/api/test_two_completions.py`.

**Cost.** None that was measured.
