# New: Records that several disks gave back changed their order

**Status:** fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** Each of three disks had another message damaged, and all were set aside. Every message came back, but final answers lost events of their `timeline`.

**Cause.** One node gave back a verdict before another gave back the record that only it had, and nothing after a verdict counts.

**Fix.** Readers put messages that were given back in the order of the numbers that they first had.

**Test.** `tests/api/test_retention.py::test_messages_that_several_disks_gave_back_are_read_in_the_order_that_they_first_had`.

**Cost.** None that was seen.
