# An ample deadline was called too short

**Status:** fixed

**Found by:** a model that tested the promises

**How it showed.** A call needed 7 s and allowed 12. After its schedulers had been frozen for most of that, our client and the front raised `400 deadline_too_short`. So did a simulated reply with `ignore_eos` that `sim_output_tokens` would have stopped at ten tokens.

**Cause.** Each try states only the time that is left. And the length that a reply must have took no account of `sim_output_tokens`.

**Fix.** If a try had under half of its call's time, that error becomes `504 deadline_exceeded`. With more, the caller's own deadline was too short as well. The length stops at `sim_output_tokens`, in the campaign's checker too.

**Test.** `tests/api/test_shortened_deadlines.py`, and `test_a_simulated_reply_is_judged_by_where_it_will_stop` in `tests/scheduler/test_what_can_finish.py`.

**Cost.** Our client reads the body of a `400` as part of its try.
