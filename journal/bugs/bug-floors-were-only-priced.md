# Floors were missed

**Status:** fixed

**Found by:** a model that tested the core

**How it showed.** With `v = 12` a model got none of its `min_pods`. A lone model never had them replaced. A dead pod's successor ran another model.

**Cause.** A floor was a penalty of 30, which a dear pod outweighed. It was 0 for one model, and a dead pod counted towards it for 20 s.

**Fix.** [Needs are constraints](../needs-as-constraints.md). The room for a surge and for bound work now always weighs more than the dearest pod.

**Test.** `tests/lab/fuzz/test_needs_campaign.py`.

**Cost.** A pod that is out of service for a moment may get a successor, which is then retired.
