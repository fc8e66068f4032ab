# New: The shipped client passed on a `finish_reason` twice

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** When a passthrough stream broke between its last event and `[DONE]`, the application saw `tool_calls` twice.

**Cause.** A resume from the last event [is told again](bug-new-a-resumed-passthrough-has-no-finish-reason.md) why the reply ended.

**Fix.** The client drops that if it has passed the ending on.

**Test.** `tests/engine/vllm/test_passthrough.py::test_our_client_passes_on_each_finish_reason_once_though_it_resumes_after_the_last`.

**Cost.** None known.
