# New: Store data that was moved into an existing folder was deleted unread

**Status:** fixed

**Found by:** an independent tester of the documented operations

**How it showed.** On all three disks `damaged-1` was made by hand, and then the documented `mv DISK/jetstream DISK/damaged-1` was run. The data was deleted within 11 s, and 20 of 20 final completions were `unknown`, 2 times of 2.

**Cause.** `mv` puts the data inside a folder that exists. The node read only the streams at the top of that folder, and then deleted all of it.

**Fix.** At its start a node moves such data to a `damaged-TIME` of its own.

**Test.** `tests/cluster/store/test_moved_data.py::test_data_is_given_back_though_it_was_moved_into`.

**Cost.** None.
