# Discovery left data-parallel ranks idle

**Status:** fixed

**Found by:** a model that read the code

**How it showed.** `discover` started one agent for such an engine, and that sent every request to rank 0.

**Cause.** It never asked how many ranks an engine has.

**Fix.** It reads that from the engine's metrics, and runs an agent for each, as `up --engine` does.

**Test.** `tests/cluster/test_discovery.py::test_each_data_parallel_rank_gets_an_agent`, on the stand-in for vLLM.

**Cost.** About 115 MB for each further rank.
