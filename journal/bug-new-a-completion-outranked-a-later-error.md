# New: a final record said `completed` though its client was told of an error

**Status:** partly fixed

**Found by:** an independent tester of the request log

**How it showed.** A scheduler was cut off together with nginx, and completed seeded replies into it. Their clients resumed elsewhere, and got
`resume_mismatch` after 122 tokens. The final records said `completed`, with 450. A look-up could also make the first completion final while
its client, which had gone on with another reply, was between two connections.

**Cause.** A later connection disputed a completion only if it had more tokens, or had completed at another length.

**Fix.** It also does if it ended with an error after which clients do not resume, or if it sent tokens of a new attempt that was not held to the
completion. The answer is then `unknown`, which is never final, and a later resume that completes settles it. A resume that knew of the
completion and only hung up disputes nothing, so that is no way to undo a bill.

**Test.** `test_a_completion_is_not_the_outcome_if_its_client_was_then_told_of_an_error` and those after it, in `tests/api/test_two_completions.py`.

**Cost.** Such requests have no final record. A failed resume that knew of the completion [is the exception](bug-new-a-failed-resume-voided-a-bill.md).

**Known issue.** On real engines, if one connection completes a reply into a proxy, and the client's resume then ends with an error, or goes on with another reply and hangs up, the request stays `unknown` instead of `failed` or `cancelled`, and its `last_known` is the completion's, so do not bill from that. It is `completed` if the resume that failed knew of the completion, or began from the same event as the one that completed. The records do not show whether the client had the completion before it resumed, and to
settle on the failure was not tried. The expected failure is `test_a_request_whose_completion_is_disputed_ends_as_failed`.
