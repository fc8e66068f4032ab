# L8: A disk that stalled stopped every stream

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** The disk took no writes for 12 s. Its schedulers stood still, and 15 accepted requests heard no
ending.

**Cause.** Records and log lines were written on the event loop.

**Fix.** Both go to memory, and threads write them (`wal.py`). Shipping reads from memory until a segment is synced, so
it goes on too. A disk that has kept one ending waiting in vain is not waited for until it has caught up. A look-up no
longer waits for a sync, since the ending did. The tests of a full disk planted their faults in the old code, and now
plant the same ones in the new.

**Test.** `tests/api/test_record_safety.py::test_a_stalled_disk_and_a_silent_peer_stop_neither_streams_nor_shipping` and
`tests/runtime/test_logs.py::test_a_disk_that_stalls_does_not_stop_whoever_logs`. `stalled_disk_stops_every_stream`
exits with 0.

**Cost.** A kill can lose the last few milliseconds of log lines, and of records other than completions. Beyond 10,000
waiting lines, more are dropped.
