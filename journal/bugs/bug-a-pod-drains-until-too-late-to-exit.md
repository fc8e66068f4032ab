# A pod under notice drained until it was too late to exit

**Status:** fixed

**Found by:** the audit of notices, in one of two runs of CI.

**How it showed.** A pod with one job left still ran when its machine was taken back. On a real cloud its connections would then go silent, and not close, and a recorder would not ship its last facts.

**Cause.** Streams were given the whole notice, less the second by which it may be misread. Leaving the membership may take another second, writing the log half a second, and a recorder's last shipment two. The interpreter's exit comes after those.

**Fix.** A pod keeps the last 3 s of a notice for its exit, or 5 s if it runs a recorder. Why that job could not leave in the failed run is not known. The audit may take all of a region's machines at once.

**Cost.** A stream that cannot move has 3 or 5 s less in which to finish before it fails over.

**Test:** `tests/cluster/test_notices.py`, whose stream has nowhere to go. The old code drained until 1.7 s before the end.
