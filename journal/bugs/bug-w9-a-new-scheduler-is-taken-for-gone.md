# W9: A scheduler of a newer fleet file was taken for gone

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** While a fleet grew, a new scheduler stopped in good order, started without the store, and completed a
resume. An older one made that request `cancelled`, final.

**Cause.** A scheduler serves without registering if its own fleet file names it. A reader stopped waiting for it if the
reader's file did not.

**Fix.** A watermark says whether its scheduler's file names it, and when that process started. A reader takes such a
one for gone only if the reader started later, and its file was not published earlier. The first fix compared only the
starts, which a reader that started without the store, on an older copy, got past. The witness of L12 covers the case a
second time.

**Test.** `tests/api/test_true_outcomes.py::test_a_stopped_scheduler_of_a_newer_fleet_file_is_still_waited_for` and
`test_a_reader_that_starts_later_on_an_older_fleet_file_waits_too`.
`new_scheduler_is_taken_for_gone` exits with 0.

**Cost.** New fields at the end of a watermark. Older entries are still read.
