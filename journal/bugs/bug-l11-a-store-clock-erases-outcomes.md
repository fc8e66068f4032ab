# L11: One store node's wrong clock erased outcomes

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A store node's clock jumped three days. It deleted every record, went on leading, and final answers
became `unknown`.

**Cause.** The streams had a `max_age`, which each replica applies by its own clock. Whether records had been dropped
for room was also judged by the store's timestamps.

**Fix.** The streams have no `max_age`, and one that 0.2.0 made loses it when a scheduler starts. Only `max_bytes` drops
records, alike on every replica. Readers already stopped at 47 hours by the fleet's clock. What was dropped is now told
from sequence numbers, and dated by a header that the writer sets from the fleet's clock.

**Test.** `tests/api/test_retention.py::test_no_record_expires_by_a_store_nodes_clock_even_in_an_older_releases_stream`,
and `test_what_was_dropped_for_room_is_not_dated_by_the_stores_clock`. `store_clock_erases_outcomes` exits with 0.

**Cost.** A quiet fleet's log now grows to the size that its disks were always required to hold, so a blank node has
more to copy. Each message has about 50 more bytes. Once the log is full, a look-up that is not final makes one more
call to the store.
