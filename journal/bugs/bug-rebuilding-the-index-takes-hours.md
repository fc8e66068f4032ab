# Rebuilding an old archive's index would take hours

**Status:** fixed

**Found by:** a model that tried the archive on many files

**How it showed.** On a busy disk, writing and indexing 5,000 files took over two minutes. A year has two million, and the archive answers nothing meanwhile.

**Cause.** Each file was a transaction of its own, with its syncs.

**Fix.** The index is only a cache, and has checksums, so it is built without syncs.

From 5,000 files to 40,000, the CPU time of indexing, opening, a backup's survey and a restore each grew 9 to 11 times. A round of scrubbing stayed under 0.1 s. A whole year was not tried.

**Test.** None, since only its time would show it.

**Cost.** None.
