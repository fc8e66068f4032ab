# New: A rolling restart of engines was blamed on a long stream

**Status:** fixed

**Found by:** an independent tester of the clients and connectors, by reading

**How it showed.** A stream lost its engine, and then the next while that was making the reply again. It ended with `engine_error`, though a third was well.

**Cause.** [Two deaths with no new token between](bug-x6-several-choices-killed-every-engine.md) end a request, and a reply that is being made again has no new token.

**Fix.** A death does not count if the engine has begun the reply and is still short of what was delivered, since an earlier engine came through that part. One in the prefill still counts, as does one where the first engine died, and any under an unstreamed passthrough, which shows no progress.

**Test.** `tests/engine/vllm/test_harmful_requests.py::test_so_does_one_whose_second_engine_is_restarted_while_it_makes_the_reply_again`, and the one after it.

**Cost.** A request that kills engines at a different token each time is stopped only by the limit of seven failures.
