# A rollback can bill a repeated call twice

**Status:** closed, since a cluster no longer rolls back to that release. Its tests are gone

**Found by:** a model that tested the operator's procedures.

**How it showed.** In two of three rollbacks to 4dbbd817, two of some 850 repeated calls were billed twice. Their first tries had
completed just as the settlers changed.

**Cause.** By reading, the last checkpoint lies between a completion and its receipt. This release claims a call at the receipt.
4dbbd817 claims it at the completion, which it takes to be in the checkpoint.

**What is left to try.** No fix has been tried. The checkpoint could list such calls as claimed, and name them in a further field
so that this release takes them out again.

**Test.** `test_a_checkpoint_has_the_call_of_each_completion_as_4dbbd817_expects` in `tests/records/test_bills.py`, which is expected
to fail.
