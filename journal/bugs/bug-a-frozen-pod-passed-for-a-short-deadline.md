# A frozen pod passed for a short deadline

**Status:** fixed

**Found by:** a model that tested the promises

**How it showed.** The only pod froze under 450 unstreamed calls with ample deadlines and no `max_tokens`. All got `504` and no token, and 262 were billed for their prompts once their tenant's credit was spent.

**Cause.** A deadline counted as too short if it left under `tpot_ms` for each of `max_tokens`, which by default is the rest of the window.

**Fix.** That term counts only if the pod had finished, or had shown progress within about 1.5 s of the deadline, at over half the promised pace.

**Test.** `tests/api/test_missed_deadlines.py`.

**Cost.** An unstreamed reply counts its tokens as they come. A pod that is lost in a call's last 1.5 s still takes credit.
