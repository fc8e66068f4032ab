# Unfinished TLS handshakes kept their memory after they had made way

**Status:** fixed

**Found by:** `python -m tools.audit.doors`

**How it showed.** On crowded cores, strangers' unfinished handshakes added 407 MB to a scheduler, where 336 MB are allowed.

**Cause.** A handshake that made way was no longer counted, but OpenSSL's state for it lasted until its task and its place in the queue were gone. Two listeners whose loop took 0.1 s a turn held 2,048 such states and counted 1,024. They grew by 504 MB.

**Fix.** The state is freed as the handshake is given up, or its connection is lost. The same trial then grew by 223 MB.

**Test.** `tests/api/test_strangers.py::test_a_handshake_that_makes_way_frees_its_memory_at_once`.

**Cost.** None.
