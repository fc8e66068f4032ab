# New: A final record lacked a move, and showed a plan that never existed

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** With the store away for a few seconds, a reply that could not be resumed was tried again on the same pod. Its final record had only the first plan, with the second's cache hit, 12 times of 12.

**Cause.** Such a completion is [sent ahead](bug-new-a-regions-disks-take-both-copies.md) to another region. It overtook the record of the move, and nothing that is stored after it counts.

**Fix.** If the request has moved, all of its records are sent ahead together.

**Test.** `test_a_completion_that_is_sent_ahead_does_not_overtake_its_move`, in `tests/api/test_record_safety.py`.

**Cost.** A few hundred more bytes across a link for each such request that has moved.
