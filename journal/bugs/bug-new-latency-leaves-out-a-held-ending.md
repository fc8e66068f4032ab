# The reported latency left out the wait of an ending

**Status:** fixed

**Found by:** the tests with real clients (`make test-real`)

**How it showed.** In `make test-real`, GuideLLM and vLLM's benchmark measured about 130 ms more for a request than
`vllm:e2e_request_latency_seconds` did.

**Cause.** An ending now waits until another region has its record, and the latency was taken before that wait.

**Fix.** It is taken as the ending is sent.

**Test.** `tests/api/test_record_safety.py::test_the_latency_that_is_reported_includes_the_wait_of_an_ending`.

**Cost.** None known.
