# New: A scheduler's first request paid for reading the tokenizer

**Status:** fixed

**Found by:** runs of `test_with_no_engine_a_chat_gets_503_and_its_resume_an_ending` on overloaded cores.

**How it showed.** With eight copies on two cores, all eight failed: the first chat, which has a deadline of 2 s, got no token.

**Cause.** There were two. Parts of the tokenizer are built when first used. `up` built all but one beforehand, and `lanternfall node` left another, so with real engines its first request held the event loop for 0.4 s. That could be a resume. Also, an engine's first text waits for its word caches to be filled, as it is meant to, and the test's deadline had to cover that.

**Fix.** Every API server builds all those parts before it listens. The test fills the word caches before it begins. With that alone, six of the eight still failed, and with both none did.

**Test.** `tests/engine/vllm/test_rendering.py::test_the_first_request_builds_no_part_of_the_tokenizer`.

**Cost.** `lanternfall node` takes up to 0.4 s longer to start a scheduler.
