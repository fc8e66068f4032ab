# Asking for a hit first computed a prompt's last block twice

**Status:** fixed

**Found by:** the tests on real vLLM

**How it showed.** Over 36 turns, clients were told of 36,864 cached tokens, and the engines' counters showed a saving of 36,131.

**Cause.** [The call that takes the hit](bug-stop-string-loses-the-cache-hit.md) sent the whole prompt. An engine caches only whole blocks, so the reply's own call computed the rest again.

**Fix.** That call ends one token after the last whole block, as a chunk does.

**Test.** `tests/engine/vllm/test_moves.py::test_asking_for_a_hit_first_computes_no_part_of_the_last_block_twice`, and `tests/real/test_vllm.py`.

**Cost.** None.
