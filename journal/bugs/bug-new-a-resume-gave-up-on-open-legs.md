# New: A resume failed while a connection that its client had left went on to complete

**Status:** fixed, in that the record now has `usage_in_doubt`

**Found by:** [the campaign through the API](../the-campaign-through-the-api.md), in about two of 750 seeds

**How it showed.** On engines that do not repeat themselves, a request's first connection had no end on record. A resume made the reply
again, and its client left that connection without the scheduler noticing. The next resume, without `X-Is-Latest`, got `resume_mismatch`.
The abandoned connection then completed, and the final record said `completed`, with no doubt. The reply was billed whole.

**Cause.** Open legs on two attempts may each have sent anything, so a checked resume can follow neither, and gives up after 3 s. Its
error makes no claim about the request. `outcome` counts a failure as a rival only if it is a latest leg's, or is on another branch.

**Fix.** Any try that ranks with the completion or above it, and was told of an error, now puts the record in doubt. We had feared that a tenant could so delay its own
record by six hours. But [only a missing end is worth that wait](../what-a-record-can-know.md), so such a record is final at its deadline.

**Test.** `tests/engine/vllm/test_rival_replies.py::test_a_completion_is_in_doubt_if_a_later_resume_was_told_of_an_error`.
