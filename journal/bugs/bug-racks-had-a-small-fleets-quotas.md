# 480 racks had a small fleet's quotas for the store and the records

**Found by:** [the drill of 480 racks](../the-racks-for-ten-minutes.md).

**How it showed.** Usage fell behind from 20,000 requests/s, and stood still from the fifth minute. One settler held 3.2 GB, recorders held up to 900 MB each, and the store logged that its quota of 19.9 MB/s was full.

**Cause.** Those quotas grew with a region's pods, and 80 racks are few. So a settler could write 1.7 to 2.2 MB/s. By the log's sizes it needs about 2.3, for verdicts, carriers and checkpoints.
We infer the rest from the store's slow reads: verdicts waited, pages left memory, and reading them again loaded the store.

**Fix.** The quotas also grow by a step for every 60 schedulers in the fleet. A settler there now has 4.7 MB/s, and a store node 38.

**Test.** `test_480_racks_have_room_on_their_links_for_the_records_of_25000_requests_a_second`, in `tests/link/test_many_pods.py`.

**Cost.** In that fleet a scheduler's quota is 7 to 13% smaller, and KV cache has under 2% less of a link.

**What failed.** At first those steps also raised a link's minimum, so a fleet file within 3% of it was refused. A model that tested the change found that. A region whose schedulers take half of a link now gets none of them.

**Wrong guess:** that the settlers' CPU was the limit. They were at 90 to 98% of a core, but had read the log to within 16 s of its end.
