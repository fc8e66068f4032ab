# A pod under notice got no successor under `fixed`

**Status:** fixed

**Found by:** a model that tested the core

**How it showed.** With `--commands` and `--notices`, the successor was ordered 141 s after a notice of 120 s.

**Cause.** Only the pod heard the notice.

**Fix.** The pod says so in its `Usage`, its schedulers name it, and the controller counts it as leaving.

**Test.** `tests/lab/fuzz/test_needs_campaign.py`, check `unreplaced`.

**Cost.** One field in each of two messages. A pod or scheduler of 0.4.0 does not pass it on.
