# The default deadline allowed for one choice

**Status:** fixed

**Found by:** a model that tested the connectors, on vLLM

**How it showed.** Eight choices of up to 4,000 tokens got 600 s.

**Cause.** The deadline was worked out from one choice's limit.

**Fix.** It counts all the choices, since they are made in turn.

**Test.** `tests/engine/vllm/test_true_replies.py::test_each_choice_has_the_whole_window_and_its_own_time`.

**Cost.** None.
