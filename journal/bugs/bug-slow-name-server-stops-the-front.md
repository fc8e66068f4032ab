# With a slow name server, the front answered `503` to every call

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** With look-ups of 1.5 s, every call through the front got `503`, while the stock SDK was served under the same names.

**Cause.** The front gave a look-up and a connection 1.2 s together, and counted the timeout as a refusal. [Our client's remedy](bug-new-a-look-up-outlasted-every-probe.md) had not been given to it.

**Fix.** Its connections and probes use that remedy. A timeout is no refusal until the stock SDK would have given up too (rule 2).

**Test.** `tests/api/test_front.py::test_a_look_up_that_outlasts_the_wait_for_a_connection_fails_no_call`.

**Cost.** If every scheduler's machine is silent, the `503` comes some seconds later.
