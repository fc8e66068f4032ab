# New: Records that an old disk gave back pushed out all later ones

**Status:** fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** The store was restored, and confirmed 30 completions. One disk from before came back with a full log, and gave it all back. The 30 were then `request_expired`.

**Cause.** A stream drops by position, not by age, and room was looked at only once.

**Fix.** Only the newest of the missing messages are given back, as far as they push out nothing later than themselves. Ahead of a later message that a client wrote, as much room is left as was taken, up to a quarter of the stream.

**Test.** `tests/cluster/store/test_giving_back.py::test_what_is_given_back_to_a_log_with_little_room`.

**Cost.** If clients have written to the new stream first, as they can after `vouched`, the oldest quarter of a full log is not given back. Their first records may last only a quarter as long as usual.
