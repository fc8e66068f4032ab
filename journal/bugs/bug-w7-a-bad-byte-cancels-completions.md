# W7: One bad byte in the write-ahead log cancelled completed replies

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A byte went bad while the store was away. Every later record of that file was dropped, and replies
that clients had whole became `cancelled`, final.

**Cause.** Reading stopped at the first bad checksum, as for a torn end, and only a file that was too short counted as a
loss. The checksum also leaves out the page in a record's header, so a bad byte there sent the record to another page.

**Fix.** `salvage` searches on for the next intact record, and takes the page from its body. Any shortfall leaves a gap
in the watermark. An ending now names its pods if the stream had moved, so a lost record of the move does not leave
earlier pods in a final answer.

**Test.** `tests/api/test_record_safety.py::test_one_bad_byte_anywhere_in_a_file_costs_at_most_its_own_record` and
`test_a_damaged_file_leaves_unknown_only_what_was_lost`. `damaged_wal_cancels_completed` exits with 0.

**Cost.** None known. The files' format is the same.
