# Several choices shared one window

**Status:** fixed

**Found by:** a model that tested the connectors, on vLLM

**How it showed.** With a window of 1,024, four choices of 300 tokens failed during the fourth.

**Cause.** Their sum was capped by the window of one.

**Fix.** Only each choice is.

**Test.** `tests/engine/vllm/test_true_replies.py::test_each_choice_has_the_whole_window_and_its_own_time`.

**Cost.** None.
