# New: A second pause ended a waiting call, a model's name was not found, and a bad field got `502`

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** A deferred call raised when its second scheduler paused, 17 s after its first. `models.retrieve("org/model")`
got `404`. On vLLM, `"structured_outputs": "json"` was tried seven times.

**Cause.** Time with `102` lines counted as silence. The SDK escapes the slash. The field's type was not checked.

**Fix.** A try that outlasts its own timeouts has been heard, so the count begins again. The name is unescaped, and the field gets `400`.

**Test.** `tests/api/test_heartbeats.py::test_minutes_of_heartbeats_between_two_pauses_do_not_count_as_silence`,
`tests/api/test_server.py::test_the_sdk_finds_a_model_whose_name_has_a_slash` and `tests/engine/vllm/test_passthrough.py::test_what_cannot_be_relayed_is_an_error`.

**Cost.** None known.
