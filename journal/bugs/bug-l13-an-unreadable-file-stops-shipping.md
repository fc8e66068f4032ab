# L13: One unreadable file stopped shipping, and then the start

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A file of the write-ahead log gave an I/O error. Nothing behind it was shipped, and the scheduler
could not start again.

**Cause.** Only a missing file was allowed for, in reading and in removing.

**Fix.** A file is read by sectors, and what is intact is shipped. The loss leaves a gap in the watermark, and the file
stays for the next start to try. A shortage of descriptors or memory is tried again instead. A file that cannot be
removed is left.

**Test.** `tests/api/test_record_safety.py::test_a_damaged_file_leaves_unknown_only_what_was_lost` and
`test_a_file_that_cannot_be_removed_holds_up_nothing`. `unreadable_wal_stops_scheduler` exits with 0.

**Cost.** An unreadable file stays until an operator deletes it.
