# A client that was short of CPU searched itself to a standstill

**Status:** fixed under asyncio

**Found by:** [a run at full size](../what-the-last-runs-refused-and-lost.md), after which thinner waves of probes had not been enough.

**How it showed.** 9,500 calls began while six stand-in schedulers, with 540 URLs, were stopped for 20 s. A minute after they woke, our client had finished 6 of them, on most of one core of a busy machine.

**Cause.** Every call searched at once. The searches left no time to read the answers to their probes, so those timed out, and each call searched again.

**Fix.** Searches take turns by deadline, as resumes do: 256 at a time. One with 2 s or less left needs no turn. In the same trial all 9,500 calls were answered, within 44 s of the waking. Each version ran once.

**Test.** `test_only_some_of_a_crowd_search_at_once_but_a_near_deadline_never_waits` in `tests/api/test_crowds_of_resumes.py`.

**Cost.** In a crowd of thousands whose neighbouring schedulers are frozen too, a call with a far deadline waits for earlier searches. That was not measured. The blocking client has a thread for each call, and takes no such turns.
