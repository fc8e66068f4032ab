# New: A late try completed a reply whose client had been told of an error

**Status:** given up for what is left, and otherwise fixed

**Found by:** a developer, while fixing [rival replies](bug-new-a-first-connection-moves-in-a-partition.md)

**How it showed.** In a staged test, a client gave up a resume, and its next one ended in `resume_mismatch`. The first then arrived, as from a slow proxy, and was served to the end.
The final record said `completed`.

**Cause.** The late try knew of the failure, so it was no rival to it. Leaving it out of the record would let a client read that try and not be billed.

**Fix.** It is not served. A resume that finds such an error under a higher number than its own, and no completion, gets `resume_mismatch` too. So there are no tokens to bill.

Two tries from one event have the same number unless the client counts them. In one run the try that arrives second was sent first, and nobody reads it. In another the client sent it after
the error, as the error may advise, and reads it to the end. Every node sees the same in both, and refusing it would take away that advice.

**Test.** `test_a_try_that_arrives_after_its_client_was_told_of_an_error_completes_nothing`, in `tests/api/test_two_completions.py`. The case with no count is expected to fail.

**Cost.** On real engines, a client that was told of such an error cannot go back to an event of a connection before the one that it had resumed from.

**A second attempt.** Only a checked resume's error advises another try, so a latest resume's error now overtakes a try of
its own rank too. An uncounted latest resume reads the records while its tokens flow, and ends with `resume_mismatch` if it
finds such an error. That costs one view for each such resume, and a client that tries again after such an error must send
`X-Sent-Before`. To hold its tokens for the view would make every failover wait for other regions. The case with no count now
passes, and `test_nor_does_an_uncounted_one_that_cannot_read_the_records` is expected to fail.

At first that refusal began a new branch, as a fault does, which took the first connection's later tokens off the bill. A
model that read the change saw it, and `test_a_try_that_is_overtaken_takes_no_tokens_off_the_bill` shows it.

**The status.** Nobody can know which try was read, so such a record is now `unknown`, and keeps the completion's bill. At first a failed
resume that knew of the completion disputed nothing, but the tightened campaign showed clients that had truly lost the end there.
The test that was expected to fail now asks for that answer.

**What is given up.** Across a partition, such a resume looks like one that its client is reading. To hold it would stop
failover in every partition.
