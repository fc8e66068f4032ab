# A smaller pool that was added took the only large pod

**Status:** fixed

**Found by:** a model that tested the controller

**How it showed.** After `publish` and a restart of the controller alone, every long prompt got `429`.

**Cause.** A scheduler read its pods' sizes only as it started, so it saw no need for memory.

**Fix.** The controller's prices name the memory of its smallest pool. A scheduler that knows of none so small reports all its requests, earlier ones too, as needing the smallest that it does know.

**Test.** `tests/controller/test_lost_needs.py`.

**Cost.** The new pool takes over no work until the schedulers have restarted.

**What failed.** Reading the sizes again at each publication passed the test in virtual time, and changed nothing on real processes, where pools are not a live setting.
