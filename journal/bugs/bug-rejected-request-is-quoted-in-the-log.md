# A rejected request was quoted in a pod's log

**Status:** fixed

**Found by:** a model that tested limits and reports, on vLLM

**How it showed.** The log had the text of a tool's `pattern`.

**Cause.** An error's text held the engine's words.

**Fix.** It holds them only for statuses that are not about the request. A `500` can quote a request too, so its words are left to the engine's own log. That at first hid why a health check failed, so those are added back.

**Test.** `tests/engine/vllm/test_harmful_requests.py::test_what_an_engine_says_of_a_request_is_not_logged`.

**Cost.** A pod's log has only the status of such a failure.
