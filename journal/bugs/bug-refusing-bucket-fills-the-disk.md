# A bucket that refused uploads kept the archive from dropping anything (R2)

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** With under 1 GiB free, none of 28 uploaded files was dropped.

**Cause.** A failed upload skipped the dropping.

**Fix.** A released file may go whenever the bucket is known to have it. Every wait has a limit, and one failure holds up nothing
else. The first fix still dropped files only after each try at the bucket, which is a minute after a failed one, so the script failed in one of two runs.
Uploading and dropping now run apart.

**Test.** `test_what_a_refusing_bucket_has_makes_room_and_the_rest_stays` and the test after it, in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** Files that the bucket lacks still stay, so a long refusal can fill the disk.
