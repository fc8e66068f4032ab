# A bucket that refused uploads kept the archive from dropping anything (R2)

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** With under 1 GiB free, none of 28 uploaded files was dropped.

**Cause.** A failed upload skipped the dropping.

**Fix.** A released file may go whenever the bucket is known to have it. Every wait has a limit, and one failure holds up nothing
else.

**Test.** `test_what_a_refusing_bucket_has_makes_room_and_the_rest_stays` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** Files that the bucket lacks still stay, so a long refusal can fill the disk.
