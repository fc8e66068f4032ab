# A conversation's turn went to the rank without its cache

**Status:** fixed

**Found by:** two tests of `make test-real`, which failed four times of four.

**How it showed.** With two data-parallel ranks, a turn whose prefix was cached took 0.35 s where the engine needed 0.05. The pod's slowdown rose to between 4 and 8, so it declined its own conversations, and they were computed again on the other rank.

**A wrong guess.** We had put it down to crowded cores. It failed on idle ones too, and the engine's access log showed an examination after every answer.

**Cause.** There were two.

- With several API servers, the quick handler for metrics has only one server's HTTP metrics. The pod took any page that was not empty for an answer, and one of the names that it asked for is such a metric. So it never saw its own mark, could not tell one start of the engine from another, and examined the engine again after each answer. The stand-in for vLLM returned an empty page there.
- A prompt may take two calls: one to learn its hit or to keep a seed safe, and one for its reply. For a short prefill that doubles the modelled time or more, and the pod took it for a slow engine. With only the first cause fixed, the slowdown still reached 4.8 in 16 turns.

**Fix.** The quick page counts only if it has the process's start time or a metric of the engine's. A real engine's prefill is timed only if four fifths of its modelled time is work.

**Test.** `test_an_engine_with_several_api_servers_is_examined_only_when_it_is_replaced`, now that the stand-in answers as vLLM does, and `test_turns_that_are_cached_do_not_make_a_pod_look_slow`, both in `tests/engine/vllm/test_deployments.py`. The two real tests are unchanged.

**Cost.** An engine that gets only short prompts shows its slowdown only in its decode steps, or by a prefill that stalls.
