# A recount left out long requests, and read the whole log

**Status:** fixed

**Found by:** a model's reading of the restore, and then a script on real processes.

**How it showed.** Of 24 replies that were open during 4,100,000 other verdicts, 2 to 6 were missing from the totals after a restore. That restore also read every verdict since the log began, which for a month at the target's load would take days.

**Cause.** To know a repeat from a first verdict, the count remembered the last 4,000,000 ids, and left out whatever arrived before the oldest.

**Fix.** All verdicts of a request are in one page. A first pass finds the pages with a verdict that no surviving total includes, and where each ends. The count remembers only those pages, at eight bytes an id, and each only until its end. The surviving totals date the log, so both passes read from two hours before the first short hour to an hour after the loss.

The restore now always counts by itself, and keeps the checkpoints. Before, it left that to the settlers if the whole log fitted, and gave up if a checkpoint was lost too.

**What was rejected.** A table of ids on disk needs room, and the count runs when the disk has none. A second pass for only the doubted ids would hold every cancelled request of the whole log. My first search went back again for each uncounted verdict that it found, and the seeded test showed that repeats then lead it to the start of the log.

**Cost.** The stretch that is read is read twice. A lost file that holds the whole table, or a disk that only says how many keys it had, still means the whole log.

**Test.** `test_lost_totals_are_made_up_from_their_own_time`, in `tests/cluster/store/archive/test_recounting_usage.py`, which also bounds the files read.

**What the first fix broke.** The recount reads a file up to three times. A model that tested it had a bucket fail only the first read, and 6 to 8 of 20 requests went unbilled with no hole.
A file that fails now stays out for the whole recount, so it is named and leaves a hole. A second restore makes those totals whole. The test is `test_a_file_that_fails_only_one_of_the_recounts_reads_is_reported`.
