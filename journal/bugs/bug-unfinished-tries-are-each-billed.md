# Tries that never complete are each billed

**Status:** not a bug

**Found by:** reading.

**How it showed.** If no try of a call completes, each is billed for the tokens that it was sent.

**Cause.** A call key waives a try only when another completes.

**Fix.** That is intended, since a tenant could otherwise stream and hang up for free. Tries that the fleet fails before any
token are now waived.

**Test.** `test_tries_that_are_all_hung_up_on_are_each_billed` and
`test_hang_ups_repeats_and_hopeless_deadlines_gain_no_more_than_the_credit` in `tests/records/test_bills.py`. The second also
shows why the credit has a bound.
