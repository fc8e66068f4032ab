# New: A restart near the end of a give-back lost the newest records

**Status:** fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** A full log was set aside on all three disks, and the nodes were killed while its last 8 MiB were given back. They then deleted the only copies of about 60 messages.

**Cause.** In a stream that was nearly full, any message numbered below its first was taken to have been dropped for room. A stream that is made again is numbered from the clock, so that was all of them.

**Fix.** That rule holds only for numbers that this stream has used. Others are given back by their age, as far as there is room.

**Test.** `tests/cluster/store/test_giving_back.py::test_what_is_given_back_to_a_log_with_little_room`.

**Cost.** What was set aside is read twice.
