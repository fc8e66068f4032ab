# A dead recorder never left its peers' lists

**Status:** fixed

**Found by:** a model that tested the fixes to records

**How it showed.** Two schedulers still listed a dead third minutes after the store had expired it.

**Cause.** Each kept sending it heartbeats. When one dropped it, that one looked it up at the other, which still had it as a suspect.

**Fix.** Rule 4. A scheduler gives nobody the address of a suspect that it does not hear itself.

**Test.** `test_look_ups_do_not_keep_a_dead_scheduler_listed` in `tests/runtime/test_registry.py`.

**Cost.** None.
