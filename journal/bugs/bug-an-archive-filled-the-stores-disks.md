# An archive of unsettled records filled every store disk, and the store stopped for good

**Found by:** [the drill of 480 racks](../the-racks-for-ten-minutes.md).

**How it showed.** Settlers were behind, so nothing was released. After 15 minutes three of five store nodes had no byte free, and their servers stopped. They waited for room that nothing would make.

**Cause.** An archive stopped 64 MiB short of a full disk. But the live logs were then at three quarters of their 8 GiB, and went on growing. The tests' logs were 128 MiB, whose growth fits in that margin.
Without its server, a node learns of no release, and so drops no file. There was a second fault behind it: a copy that found no room also skipped the trimming of that log, and of all later ones.

**Fix.** An archive leaves each live log the room to reach its full size, and an eighth more for Raft and the tables. It keeps another eighth for the files that let a log be trimmed. A copy that fails stops no trimming.

**Test.** `test_an_archive_leaves_the_live_log_its_room_and_goes_on_once_some_is_released`, in `tests/cluster/store/archive/test_archiver.py`.

**Cost.** On a disk that is nearly full, an archive holds up to 5.5 GiB less. A disk under twice the log's size cannot archive all of the live log, so its backups fail. A model that tested the upgrade showed that in two runs of two, with a log of 512 MiB on a disk of 860 MiB, where 0.4.0 went on. A restore from the bucket then had usage that was over two minutes old. That is open. Released files could be dropped while they are still live, once a bucket or a peer has them.

**What failed.** With only the room kept, the test's log filled and never moved again. That showed the second fault.
