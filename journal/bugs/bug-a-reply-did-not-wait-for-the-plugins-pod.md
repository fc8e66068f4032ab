# A reply did not wait for the only pod with the plugin to restart

**Status:** fixed

**Found by:** a model that tested the plugin.

**How it showed.** Beside a stock engine, a sampled stream got `resume_mismatch` within 2 s of a kill. The pod was back after 9 s.

**Cause.** A reply waited for the plugin only if a pod with it was usable at that moment.

**Fix.** A reply whose repeat has differed also waits if such a pod was usable in the last 20 s. A race against a silent pod still goes by the present, or it would give up the only copy.

**Test.** `test_a_sampled_stream_waits_for_the_plugins_pod_to_restart_beside_a_stock_engine` in `tests/engine/vllm/test_resumes_that_fail.py`.

**Cost.** If that pod never returns, the error comes up to 20 s later.
