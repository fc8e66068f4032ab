# New: Restarts in an outage of the store left completions on one disk

**Status:** fixed

**Found by:** an independent tester of the request log

**How it showed.** With the store away, the schedulers that held another's copies were killed, and kept their disks. When that other
lost its disk 18 s later, 20 of 50 completed replies became `unknown`.

**Cause.** A holder kept a copy only in memory for its first 2 s, and the sender never sent it again. Only a process that started with an
empty log asked for copies.

**Fix.** A holder that cannot ship logs its copies as they come. Every process asks for copies, whatever its disk has and whether or not it reaches the
store, and peers that cannot ship send theirs, the newest first. It adopts only those that it did not find in its log, so restarts multiply nothing.

**Test.** `tests/api/test_record_safety.py::test_a_holder_that_restarts_with_part_of_its_log_is_sent_the_rest`,
`test_a_holder_that_cannot_ship_logs_its_copies_at_once_and_once` and `test_a_restart_that_keeps_its_disk_logs_no_more_copies`. The last replaces a
test that such a process does not ask.

**Cost.** Each start sends every scheduler at least five small messages. In an outage, each restart reads its whole log, holds 8 bytes for each record
until the store is back, and is sent the outage's copies again, at up to 64 KB for each round trip.
