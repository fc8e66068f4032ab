# A seeded, greedy or passed-through reply failed after its client was away for 10 s

**Status:** fixed, for an absence of up to 60 s

**Found by:** the campaign through the API.

**How it showed.** A client resumed after 13 s, with ten minutes left, and got `resume_mismatch`. Its tokens stayed billed.

**Cause.** The attempt was stopped after 10 s, so that hanging up could not buy unbilled work. We first held that no fix was possible.

**Fix.** [It runs on for 60 s, and counts against its tenant meanwhile](../keeping-the-only-copy.md), which has the cost.

**Test.** `tests/engine/vllm/test_kept_attempts.py` and `tests/engine/vllm/test_leaving_for_good.py`. The campaign no longer excuses a shorter absence.

**What is left.** After 60 s such a reply must be made again, and may differ. To splice the two would be a wrong reply, and to waive its tokens would make staying away a way to get them free.
