# New: One table's long election kept a cut-off region listed

**Status:** fixed

**Found by:** a test that failed now and then

**How it showed.** A test failed now and then: a region that was cut off was still listed after 35 s. The `control` table had taken 17 s to elect a leader.

**Cause.** Silence counts only while a detector's writes reach a majority, and it wrote only to `control`. Each table has its own election, which starts again
if the vote is split.

**Fix.** When its write to one of `control` and `members` fails, a detector turns to the other.

**Test.** `tests/runtime/test_membership.py::test_silence_counts_through_a_long_election_of_one_table_if_the_other_commits`. The live test is unchanged.

**Cost.** None known. Long elections of both tables at once still delay an expiry.
