# A chmod of the weights stopped a pod

**Status:** fixed

**Found by:** a model that tested the connectors, on vLLM

**How it showed.** After a `chmod`, a pod that restarted refused its sound engine for good.

**Cause.** The files' change time was after the engine's start, and the pod had forgotten that this start had passed.

**Fix.** Ids order things, and clocks do not. The pod keeps the digests on its disk under the mark of that start. The time of modification could not be used, since `cp -p` sets it back.

**Test.** `tests/engine/vllm/test_whole_identity.py::test_a_pod_that_restarts_knows_what_its_engine_loaded`.

**Cost.** One small file, `loaded.json`. A pod that never saw the files before the `chmod` still cannot tell it from a write, and asks for a restart of the engine.
