# A client that was short of CPU searched itself to a standstill

**Status:** fixed under asyncio

**Found by:** [a run at full size](../what-the-last-runs-refused-and-lost.md), after which thinner waves of probes had not been enough.

**How it showed.** 9,500 calls began while six stand-in schedulers, with 540 URLs, were stopped for 20 s. A minute after they woke, our client had finished 6 of them, on most of one core of a busy machine.

**Cause.** Every call searched at once. The searches left no time to read the answers to their probes, so those timed out, and each call searched again.

**Fix.** Searches take turns by deadline, as resumes do: 256 at a time. One with 2 s or less left needs no turn. In the same trial all 9,500 calls were answered, within 44 s of the waking. Each version ran once.

On a third of a core that was not enough: none of the calls was answered in 139 s. Three more causes were found by sampling its stack, one run each.

| Change, each on top of the last | Answered, so many seconds after the waking |
|---|---|
| A call no longer parses all 540 URLs, which was two thirds of its CPU time | 1,341 in 151 s, with three probes for each |
| A search that has waited for its turn takes an answer that came meanwhile | 165 in 120 s, since the tries then came all at once, and timed out unread |
| While the loop is over 0.1 s behind, new calls are retried 16 at a time | All 9,500 in 128 s, of which the last 40 s were steady |

**Test.** `test_only_some_of_a_crowd_search_at_once_but_a_near_deadline_never_waits` in `tests/api/test_crowds_of_resumes.py`, and the two after it.

**Cost.** In a crowd of thousands whose neighbouring schedulers are frozen too, a call with a far deadline waits for earlier searches. That was not measured. The blocking client has a thread for each call, and takes no such turns.
