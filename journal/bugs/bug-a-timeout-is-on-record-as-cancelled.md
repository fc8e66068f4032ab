# A request whose client was told of a timeout was on record as `cancelled` or `unknown`

**Status:** given up for a resume that comes after the verdict, or cannot reach its request's records, and otherwise fixed

**Found by:** the check of clients' records against the promises. A model that read the check's records found the third cause.

**Cause.** There were three. When a call with several prompts missed its deadline, the first failed and cancelled the others.
A resume that was timed out before its task first ran had no open, and so recorded no end. A resume that was timed out before
its body was read had no stream at all.

**Fix.** All prompts that miss their call's own deadline have failed. A resume records its failure whether or not it has an
open. One that was never read takes the model and the prompt's length from the request's other facts.

**What is given up.** A resume may come at any time after its deadline, and a final answer cannot change. An unread one that
finds none of its request's facts looks again for 30 s, and then records nothing, since a fact without the prompt's length would give a wrong bill.

**Test.** `test_every_prompt_that_misses_its_calls_deadline_has_failed` in `tests/api/test_batches.py`, and the three tests
that begin `test_so_is_one` in `tests/api/test_pauses.py`, of which the last is expected to fail.

**Cost.** An unread resume that times out costs one view, which its tenant is charged for.

## The exact conditions of the limit

**A request can stay `cancelled` though a last resume was told `resume_timed_out`.** The resume must arrive after the deadline, or time out unread at a scheduler that cannot reach the request's records for 30 s. *Why:* The error says `request_status: unknown`, since that scheduler cannot know or change the verdict.
