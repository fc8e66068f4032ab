# A roll left a store node unrolled after a few brief pauses

**Status:** fixed

**Found by:** `python -m tools.audit.store --plans roll`, which pauses single nodes for up to 6 s during `lanternfall roll`.

**How it showed.** Three of six rolls, on saturated cores, exited with "takes no writes or is behind". No write was lost.

**Cause.** Before each store node, `roll` waited only 15 s for the others. It also did not ask whether their archives were whole, as [a large drill](bug-usage-stood-still-at-full-size.md) had shown.

**Fix.** It waits 90 s, and a node whose archive has holes counts as behind.

**Test.** `tests/dashboard/test_roll_checks.py`, and `tests/cluster/store/test_overload.py` for the archive. It has not been tried in a large drill.

**Cost.** With `--force` and a store node that is down, a roll takes 75 s longer. A node that cannot fetch what its archive lacks now keeps the others from being rolled.
