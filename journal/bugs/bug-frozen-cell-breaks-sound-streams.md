# Frozen schedulers elsewhere broke sound streams

**Status:** fixed

**Found by:** a model that tested the core against the promises

**How it showed.** When the schedulers of a model's only cell or region froze, another scheduler kept breaking off its resumable streams, until they timed out.

**Cause.** With nobody to relay the pods' reports, the model seemed to have no pod, and `Isolation` let go of all its streams.

**Fix.** A stream's own progress decides. One that gets tokens at over half the speed of the objective is not let go.

**Test.** `tests/scheduler/test_isolation.py::test_a_stream_that_is_getting_tokens_stays_though_nobody_relays_its_pods_reports`.

**Cost.** None.
