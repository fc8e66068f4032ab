# A client was told one cache hit, and billed another

**Status:** fixed

**Found by:** a drill of 1.29 million requests on stalling machines, in which `cached_tokens` differed in 2 of 27,267 accounts

**How it showed.** Requests, prompt tokens and completion tokens all matched. The accounts were not recorded, so which cause it was is inferred.

**The likely cause, which is no wrong bill.** A client gives up a try that has no status line yet, and its machine stalls before it closes the connection. That try completes, and is billed.
The next try hits the cache that the first computed, is told so, and is waived. To bill that hit would sell a cold prompt at the cached price to whoever sends it twice. So the drill's ledger was wrong.
Live, with schedulers, pods and the load generator frozen at random, 5,200 completed requests showed no difference. With the generator stalled just as it closed a connection, 1 of 2,220 was waived in this way.

**A wrong bill that the search found.** A resume from before the first token took its hit from the plan of a first connection that was still open. That connection could plan again, complete first, and be billed at once.
An event id could likewise carry a hit that a pod had measured for an attempt which was then replaced. Both need a connection that is read to its end after its client has left, as behind a proxy, so neither fits the drill.

**Fix.** A resume is told a hit from the records only once every other connection has ended, and an event id has one only after the first token. The ledger allows any hit for a call with an unanswered try.

**Test.** `tests/api/test_cache_hits.py::test_nor_one_that_such_a_connection_changes_before_it_completes_and_is_billed`. The API campaign now compares each told hit with the bill, but 120 seeds from 380,000,000 did not reach this bug.

**Cost.** A resume from before the first token, whose scheduler was killed or is frozen, is told `null`. Its bill still has the hit.
