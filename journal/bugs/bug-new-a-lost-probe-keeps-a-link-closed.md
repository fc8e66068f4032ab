# NEW: One lost probe could keep a mended link closed to KV cache for 40 minutes

**Status:** fixed

**Found by:** the project's developers, in random runs of one link

**How it showed.** In random weather on an idle link, 9 runs of 300 still read it as cut a minute after it had mended.

**Cause.** A late ack for a small parcel brought the estimate to its floor, while a large one was in flight and then
lost. At that rate the large one was not due for up to 40 minutes. Until then nothing was probed, not even with a marker.

**Fix.** A parcel is also overdue after 3 s of silence, whatever the estimate. A marker then overtakes it if it is lost.

**Test.** `tests/link/test_estimator.py`. With the fix, 3,000 runs of its random weather all recover.

**Cost.** One 100-byte marker a second while a slow parcel crosses.
