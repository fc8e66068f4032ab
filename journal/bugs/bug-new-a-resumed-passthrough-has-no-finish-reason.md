# A passthrough stream that was resumed from its last event had no `finish_reason`

**Status:** fixed

**Found by:** the project's developers, on real vLLM

**How it showed.** On real vLLM, such a resume of a request with `logprobs` got only its usage and `[DONE]`.

**Cause.** The ending counted as delivered, like any other field.

**Fix.** It is sent again, as for a plain stream.

**Test.** `tests/engine/vllm/test_passthrough.py::test_a_resume_from_the_last_event_is_told_again_why_the_reply_ended`.

A tester of the API found that this ending still lacked its `stop_reason`. The event id now carries that too:
`tests/engine/vllm/test_kept_passthroughs.py::test_a_resume_from_the_last_event_is_told_again_what_stopped_the_reply`.

**Cost.** None known.
