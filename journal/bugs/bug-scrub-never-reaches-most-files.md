# The scrub never reached most files

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** After 45 minutes, at most one of four damaged files had been mended.

**Cause.** It read one file a minute while four were added, and began again at each start.

**Fix.** Each minute it reads at least a 1,440th of each stream's files, from newer to older, and saves its place. See [what a
copy holds](../what-a-copy-holds.md).

**Test.** `test_every_file_is_scrubbed_in_time_though_files_are_added_and_the_node_restarts` in
`tests/cluster/store/archive/test_holdings.py`.

**Cost.** Each node reads its whole archive once a day.
