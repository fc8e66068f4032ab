# X6: Requests with several choices killed every CPU engine

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** 64 unstreamed requests with `n: 16` killed both engines, as failover carried the crash along.

**Cause.** Only an unstreamed reply's first choice took a turn at the guard that keeps a seeded prefill from being
split. One that was handed off counted as one token, though its last block is computed again. And a request was retried
seven times, whatever had become of the engines.

**Fix.** Each choice takes its turn, and a hand-off counts a block. `step_tokens` in an engine's URL gives a budget
other than the default. A pod says when its engine has died under a request, and the second such death with no new token
between ends the request.

**Test.** `tests/engine/vllm/test_harmful_requests.py::test_further_choices_take_turns_to_enter_a_cpu_engine` and
`test_a_request_that_engines_die_under_goes_no_further_than_the_second`. The review's
`several_choices_kill_every_engine` now exits with 0.

**Cost.** Nothing shows which request killed an engine, so an unknown kind of poison still costs two. A stream that
loses a second engine before its next token ends with `engine_error`. An unstreamed choice on a CPU takes one more
probe.
