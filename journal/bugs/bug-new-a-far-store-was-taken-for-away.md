# New: Between far regions, a look-up said that the store was unavailable

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** With three regions 250 ms apart and every node well, 15 of 36 first look-ups of requests that had hung up got `503`, each after 4 s.

**Cause.** A look-up had 4 s in all. To make such an outcome final takes about 15 round trips to the store, one after another.

**Fix.** It has 24 of the fleet's longest round trips more. Each call to the store still gives up after 2 s.

**Test.** `tests/api/test_far_store.py`.

**Cost.** If the store answers every call but slowly, the `503` comes that much later: 6 s, at 250 ms.
