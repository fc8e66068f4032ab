# A listed engine's agent was refused for having `--engine`, and told that it must have it

**Status:** fixed

**Found by:** a model that adopted the product by following the manual.

**How it showed.** `node decode --name NAME --engine URL`, for a pod whose engine the fleet file lists, exited with a message that asked for `--engine`.

**Cause.** One message served for both mistakes.

**Fix.** That mistake has its own message, which says to leave the option out. That cost nothing, and nothing else was tried.

**Test:** `tests/cluster/test_listed_engines.py`.
