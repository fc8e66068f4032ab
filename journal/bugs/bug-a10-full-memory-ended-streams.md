# A10: Replies outgrew the memory, and ended with an error

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With no fault, accepted sampled streams ended with `resume_mismatch`.

**Cause.** Only 192 tokens were reserved ahead. A reply that then found no room was stopped, and could not be made
again.

**Fix.** No reply is stopped. Where the engine cannot be left to preempt, a request's whole `max_tokens` is reserved at
admission, as it already was for unstreamed replies. The older test of replies that outgrow memory now expects each to
be made once.

**Test.** `tests/engine/vllm/test_attempts_kept_apart.py::test_no_reply_is_stopped_for_want_of_memory`. The review's
`full_memory_ends_sampled_streams` now exits with 0.

**Cost.** On a CPU, or where less memory is declared than the engine has, a chat with no `max_tokens` reserves a whole
context window. Fewer run at once, and the rest wait at admission.
