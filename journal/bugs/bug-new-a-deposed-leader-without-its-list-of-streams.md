# New: A deposed leader that had lost its list of streams stayed out for minutes

**Status:** fixed

**Found by:** an independent tester of the store

**How it showed.** A leader was cut off for 13 s and killed, and its disk lost the `_meta_` Raft files. It was not back within 75 s.

**Cause.** Such a disk counts as blank but keeps its other logs, and only an old disk had its superseded entries cut off.

**Fix.** They are cut off before a blank disk learns, too. The tester's node was then back in 12 s.
A half-learned disk is [set aside instead](bug-new-a-half-learned-disk-was-written-over.md).

**Test.** `tests/cluster/store/test_lost_leaders.py::test_it_drops_them_at_once_though_its_disk_has_lost_the_list_of_streams`.

**Cost.** None.
