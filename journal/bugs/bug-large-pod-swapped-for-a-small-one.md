# The only large pod was replaced by a small one

**Status:** fixed

**Found by:** a model that tested the core

**How it showed.** Long prompts got `429` for good, after a change of price or a preemption.

**Cause.** The controller knew only the speed and price of a pool.

**Fix.** [Needs are constraints](../needs-as-constraints.md). A need has a least memory. While the controller deals, a prompt that some allowed pool could hold is no longer told that it is too long.

**Test.** `tests/lab/fuzz/test_needs_campaign.py`.

**Cost.** A large pod stays for five minutes after the last long prompt.
