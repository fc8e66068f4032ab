# New: a final record said `completed` though its client was told of an error

**Status:** given up for what is left, and otherwise fixed

**Found by:** an independent tester of the request log

**How it showed.** A scheduler was cut off together with nginx, and completed seeded replies into it. Their clients resumed elsewhere, and got
`resume_mismatch` after 122 tokens. The final records said `completed`, with 450. A look-up could also make the first completion final while
its client, which had gone on with another reply, was between two connections.

**Cause.** A later connection disputed a completion only if it had more tokens, or had completed at another length.

**Fix.** A later connection that was not held to the completion, and sent tokens or an error after which clients do not resume, [makes the reply its own](bug-new-a-first-connection-moves-in-a-partition.md).
If it had `X-Is-Latest`, the client never had that completion, and the request ends as `failed` or `cancelled`, with the usage of its own reply. A resume that knew of the
completion changes nothing, so that is no way to undo a bill.

Without that header the answer is `unknown`. In one run the client lost the first connection and resumed. In another it read the whole reply, and then resumed from the same event.
Every node sees the same in both, and only one is `completed`. Likewise two tries from one event look the same whichever the client sent first, unless it counts them.

**Test.** `test_a_completion_is_not_the_outcome_if_its_client_was_then_told_of_an_error` and those after it, in `tests/api/test_two_completions.py`.
`test_so_does_one_whose_client_did_not_say_that_its_event_was_its_latest` is expected to fail.

**Cost.** Such a request is final only after its deadline. A failed resume that knew of the completion [leaves it standing](bug-new-a-failed-resume-voided-a-bill.md).

**The status.** Nobody can know which try was read, so such a record is now `unknown`, and keeps the completion's bill. At first a failed
resume that knew of the completion disputed nothing, but the tightened campaign showed clients that had truly lost the end there.
The test that was expected to fail now asks for that answer.

**With `X-Is-Latest`.** A resume from an event over 28 s old lost that header's word, so even our client's request was `unknown` and in doubt. The campaign
through the API failed on it with seeds 12000050, 713200291 and 300000427. A failed resume now records the header, whatever its event's age. If it is
the last try, the request is `failed`, with no doubt, and keeps the completion's bill. `test_a_latest_resume_of_a_completed_reply_whose_copies_are_gone_leaves_no_doubt` shows that.

## The exact conditions of the limit

**On real engines, a reply that one connection completed is `unknown` if another, which may have been the client's last, got an error.** It is billed as completed, with `usage_in_doubt`, and is final only at its deadline. Send `X-Is-Latest` and `X-Sent-Before`, as our client does. *Why:* Without them, nobody can tell which connection the client read.
