# A checked resume timed out while the store or a trio was away

**Status:** fixed for the store, and given up for a scheduler or trio that is away with it

**Found by:** reading the manual against the promises.

**How it showed.** On real engines, a resume without `X-Is-Latest`, or from an event over 28 s old, got only keep-alives.

**Cause.** It must know all that any connection was sent, and only the log kept that.

**Fix.** [The schedulers are asked instead](../roll-calls.md), which has the cost.

**Test.** `tests/engine/vllm/test_roll_calls.py`. A case in `tests/engine/vllm/test_limits_of_resuming.py` is expected to fail.

**Why the rest cannot be fixed.** A scheduler that is away may have sent more tokens, and saved that where nobody can read it. This one hears the same whether or not it has.
