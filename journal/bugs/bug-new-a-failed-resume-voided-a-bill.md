# New: A client could void its bill with one resume

**Status:** fixed

**Found by:** an independent tester of the fixes to resumes and final records

**How it showed.** With no fault, on real vLLM in bfloat16, a client read a whole reply that was too large to be kept, waited until its pod had forgotten it, and
resumed from an early event. It got `resume_mismatch`, and the record was `unknown` for good, 3 times of 3. So it was for 3 of 16 replies that the shipped
client had whole, after a try that it had given up failed at a scheduler that was cut off.

**Cause.** [An earlier fix](bug-new-a-completion-outranked-a-later-error.md) let any resume that failed dispute a completion.

**Fix.** One that was held to that completion does not, nor does another try from the same event.

**Test.** `test_a_client_cannot_undo_its_bill_with_a_resume_that_fails` and the one after it, in `tests/api/test_two_completions.py`.

**Cost.** A client that really lost the end, and then gets that error, is billed for the reply that was written to it. Its records are the same as the other
client's, so the two cannot be told apart.
