# New: A scheduler that restarted in an outage of the store could log its records twice

**Status:** fixed

**Found by:** a developer, when `test_a_restart_that_keeps_its_disk_logs_no_more_copies` failed once on busy cores

**How it showed.** The restarted scheduler's log grew to twice its size. No outcome was wrong, since a record may be stored twice.

**Cause.** A process asks for copies only once it has read its log, so that it can pass over those that it has. But a peer that was
still answering the process before went on sending, and what came before the log had been read was adopted.

**Fix.** Such copies name the process that asked for them, and any other ignores them.

**Test.** `tests/api/test_record_safety.py::test_nor_do_copies_that_its_predecessor_asked_for`.

**Cost.** `KeepRecords` has one more field.
