# Quick replies missed their deadlines from 17 streams on

**Status:** fixed

**Found by:** a model that tested the core on simulated pods

**How it showed.** Twenty replies that needed 16 s were accepted with 30 s, and all missed it.

**Cause.** A tick gives a simulated stream one row of tokens, and ticks were paced by `tpot_ms` alone.

**Fix.** They are paced by the quickest step that was promised, too.

**What failed, or was rejected.** Pacing by the pod's step target did not help with several tenants, where that target is held well above a promise.

**Test.** `tests/pod/test_token_rate.py`.

**Cost.** A pod sends frames more often while it has such a stream.
