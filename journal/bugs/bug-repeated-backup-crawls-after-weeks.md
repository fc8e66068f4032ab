# A repeated backup crawled after four weeks

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** With a few small files to copy, it had not ended after 600 s.

**Cause.** For each file, it scanned all the files of the place.

**Fix.** Ranges are merged, and searched by bisection. Reads of the archive had the same fault. A restore now reads a table's
files only back to where they account for every revision. See [what a copy holds](../what-a-copy-holds.md).

**Test.** `test_ranges_are_compared_in_a_time_that_suits_the_files_of_a_year` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** Files are still never merged, so time and memory grow in step with their number.
