# A failover to a smaller window cut a reply short

**Status:** fixed

**Found by:** a model that tested the connectors, on vLLM

**How it showed.** A stream ended with `length` after 348 of its 600 tokens.

**Cause.** Each attempt ended at its own engine's window.

**Fix.** What a request needs lasts as long as the request. It is bound to the fleet's window as it is to the identity, and offers and event ids carry that. A smaller engine may finish a reply that ends in time, and fails one that meets its window. To refuse engines with another window would have broken fleets that mix them.

**Test.** `tests/engine/vllm/test_true_replies.py::test_a_smaller_window_does_not_pass_for_the_end_of_a_reply`.

**Cost.** In a mixed fleet every reply ends at the smallest window, even on a larger engine. Event ids have about eight more characters.
