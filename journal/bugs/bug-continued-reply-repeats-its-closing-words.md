# A continued reply repeated its thinking budget's closing words

**Status:** fixed

**Found by:** a model that tested the plugin, on vLLM

**How it showed.** A pod died while a budget's closing words were being forced. The next engine started them again, and the answer differed, with no error. A cut in a second block of thought went out of step too.

**Cause.** vLLM advances a budget step by step, and the plugin restored only the tokens.

**Fix.** The plugin takes the budget through vLLM's own steps, one for each delivered token.

**Test.** `tests/real/test_every_cut.py::test_a_client_sees_the_same_reply_at_whichever_token_it_is_cut`.

**Cost.** One step of Python for each delivered token, once, and only for a request with a budget. vLLM's step searches the whole block, so the replay searches only its end.
