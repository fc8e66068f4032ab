# L6: Completions were lost with one disk

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With the store away, wiping a scheduler's disk lost every completion since, with its usage.

**Cause.** Until the store had a record, only that disk did.

**Fix.** Each record is copied to the nearest scheduler that answers, and an ending waits for that (`copies.py`). The
peer drops its copies when told that the store has them, and otherwise logs and ships them after 2 s. A peer that is
silent for 0.1 s beyond its round trip is passed over until it answers a probe. A window must remain, since no request
may wait for a peer that is away: with none in reach a completion rests on one synced disk, until a peer or the store is
back. The older tests of lost records now keep peers from adopting, so that they still test a loss.

**Test.** `tests/api/test_record_safety.py::test_a_completion_outlasts_its_schedulers_disk_while_the_store_is_away` and
`test_no_reply_is_seen_complete_before_a_peer_has_its_record`. `completions_lost_with_scheduler_disk` exits with 0.

**Cost.** Three new messages. An ending waits a round trip, across a link only if [it can be resumed](bug-new-a-regions-disks-take-both-copies.md). An outage's
records are logged and stored twice. L7 has the measurements.
