# A checked resume times out while the store or a trio is away

**Status:** given up

**Found by:** reading the manual against the promises.

**How it showed.** On real engines, a resume without `X-Is-Latest`, or from an event over 28 s old, gets only keep-alives.

**Why no fix is possible.** Any trio may have saved a connection that was sent more tokens, and the store may have a final
answer for an older event. The scheduler hears the same whether or not they do. To go on could change a delivered token or
contradict that answer.

**Test.** A case in `tests/engine/vllm/test_limits_of_resuming.py` is expected to fail.
