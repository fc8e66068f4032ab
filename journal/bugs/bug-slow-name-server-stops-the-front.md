# With a slow name server, the front answered `503` to every call

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** With look-ups of 1.5 s, every call through the front got `503`, while the stock SDK was served under the same names.

**Cause.** The front gave a look-up and a connection 1.2 s together, and counted the timeout as a refusal. [Our client's remedy](bug-new-a-look-up-outlasted-every-probe.md) had not been given to it.

**Fix.** Its connections and probes [share a look-up](bug-one-unanswered-name-stops-the-front.md) that outlasts them. A timeout is no refusal until the stock SDK would have given up too (rule 2).

**Test.** `tests/api/test_front.py::test_slow_and_unanswered_look_ups_fail_no_call_of_a_burst`.

**Cost.** If every scheduler's machine is silent, the `503` comes some seconds later.
