# A kept reply lacked the logprobs from before its failover

**Status:** fixed

**Found by:** the campaign through the API, with seed 70336002.

**How it showed.** A reply with `logprobs` completed, and its client resumed once more from an early event. With no fault, it got `resume_mismatch`, and the final answer was `unknown`.

**Cause.** The plugin had restored the reply on another engine, which has no logprobs for the tokens that it is given. The scheduler kept only that last attempt's deltas. The `unknown` followed rightly from the error, since two uncounted tries from one event cannot be ordered.

**Fix.** As it packs the next attempt's deltas, the scheduler fills in the logprobs that it had from the earlier one.

**What was rejected.** To keep both attempts' deltas is simpler, but a scheduler of 0.4.0 would refuse such a copy.

**Test.** `test_a_completed_reply_is_fetched_again_with_the_logprobs_from_before_its_cut` in `tests/engine/vllm/test_continuing.py`.

**Cost.** After a failover, the deltas up to that point are decoded once more. If another connection completed the reply, it never had the early logprobs, so a resume from before its start still gets the error.
