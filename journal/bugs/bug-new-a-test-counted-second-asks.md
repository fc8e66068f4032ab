# New: Tests took a rightful second ask to render for a fault

**Status:** fixed

**Found by:** the full suite on a busy machine

**How it showed.** `test_a_text_that_would_hold_an_engine_for_seconds_is_refused_here` saw two asks, not one.

**Cause.** The test was wrong. If a pod is silent for about half a second, another is asked as well. Two more tests counted asks in the same way.

**Fix.** In those three tests a pod has 20 s to answer. Their requests and assertions are as they were.

**Test.** `tests/engine/vllm/test_what_engines_are_sent.py`. With each answer held back for a second, all three failed before and pass now.

**Cost.** None.
