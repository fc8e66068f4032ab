# A smaller pool that was added took the only large pod

**Status:** fixed

**Found by:** a model that tested the controller

**How it showed.** After `publish` and a restart of the controller alone, every long prompt got `429`.

**Cause.** A scheduler read its pods' sizes only as it started, so it saw no need for memory.

**Fix.** It reads them at each publication.

**Test.** `tests/controller/test_lost_needs.py`.

**Cost.** None.

**What is left.** Prompts from before the publication are not counted as a need, since every pod could hold them then.
