# The resume of a removed model's stream never ended

**Status:** fixed

**Found by:** a model that tested the core on simulated pods

**How it showed.** After a broken connection, the resume got no token and timed out.

**Cause.** All of the model's pods were drained at once, and a draining pod takes no recovery.

**Fix.** A removed model keeps one pod open until a minute after its last open request, by the same count of spare pods that protects a wanted model (rule 7).

**Test.** `tests/controller/test_dealer.py`.

**Cost.** That pod is reused a minute later.
