# Totals could stand still with no sign

**Status:** fixed

**Found by:** reading.

**How it showed.** A settler that was behind kept saving checkpoints, so `UsageBehind` stayed quiet, and an export looked
whole.

**Cause.** The alert watched only the checkpoints' age.

**Fix.** The alert also watches the age of the newest mark that each settler has read, and an export has `counted_through`.
The settlers are no faster, and have still not been shown to keep up with a full-size fleet.

**Test.** `test_an_export_says_how_far_the_slowest_settler_has_counted` in `tests/records/test_expiry.py`.
`deploy/prometheus/alerts_test.yml` has the alert's.

**Cost.** An export reads four more keys.

**What stays open.** `studies.settling_model`, changed to play four facts for each request at 22,000 requests/s for 120 s, kept
usage 15 s behind and exact. It settled 8,900 requests a CPU-second, against a partition's 5,500 a second. That is one simulated
settler, and no live fleet. A settler that is slower than its load counts a verdict only after the whole backlog, which the last
test in `tests/records/test_backlog.py` shows. It is expected to fail.
