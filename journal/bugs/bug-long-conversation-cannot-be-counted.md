# A conversation over the window could not be counted

**Status:** fixed

**Found by:** a model that tested limits and reports, on vLLM

**How it showed.** Both routes for counting tokens answered `400`.

**Cause.** The engine's route for rendering checks the window.

**Fix.** A count that it refuses for that reason is taken from `/tokenize`, once that is seen to agree with the chat route.

**Test.** `tests/engine/vllm/test_rendering.py::test_a_conversation_that_is_over_the_window_can_be_counted`.

**Cost.** Such a text is tokenised twice.
