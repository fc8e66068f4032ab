# A full archive never uploaded after a restart

**Status:** fixed

**Found by:** a model that tried to break the fixes of the archive

**How it showed.** The bucket worked again, but no file was uploaded or dropped.

**Cause.** Our new mirror waited for a whole flush, which needed the room that only uploads could make.

**Fix.** It waits only until the files have been compared with the store's history.

**Test.** `test_a_node_that_starts_on_a_full_disk_uploads_its_files_and_so_makes_room` in
`tests/cluster/store/archive/test_holdings.py`.

**Cost.** None.
