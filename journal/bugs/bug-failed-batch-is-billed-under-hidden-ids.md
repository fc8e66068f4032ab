# A failed call with several prompts named none of its requests

**Status:** fixed

**Found by:** a model that tested bills and outcomes

**How it showed.** An unstreamed call of four prompts got `504` under a random `X-Request-Id`. The totals counted four
requests, and the tenant could look up none.

**Cause.** Only choices carried the prompts' ids, and an error has no choices.

**Fix.** Once such a call is accepted, any error has the call's id, and lists the prompts' ids in `error.request_ids`. A
streamed call does the same, since a prompt may fail before its first chunk. The ids are in the body because 128 of them
would overflow a proxy's buffer for headers.

**Test.** `tests/api/test_batches.py::test_one_prompt_that_fails_ends_the_call_and_none_is_recorded_as_completed`.

**Cost.** None.
