# New: A restart with a slow clock and no store reopened a final request

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** In a test, a request was `cancelled` and final. A scheduler then restarted with its clock set back, with
neither the store nor a peer in reach, and served a resume of it.

**Cause.** Only the store held the latest time that a scheduler had vouched for.

**Fix.** The scheduler also writes that time to its disk with each report. Until the store answers, it refuses with `503` a
resume whose deadline is before it.

With that disk lost too, no fix is possible. In one run the scheduler starts alone at noon, and is sent a resume with a minute left. In another it starts
alone an hour later, with a clock that says noon, and is sent the same bytes. It must serve the first, and cannot tell it from the second.

**Test.** `test_nor_does_a_restart_with_a_slow_clock_and_no_store`, in `tests/api/test_true_outcomes.py`. One case is
expected to fail.

**Cost.** One synced write of 16 bytes every 2 s, which nothing waits for, to the new file `ledger.vouched`.

**Closed by [recorders](../recording-first.md).** A scheduler no longer serves a resume by its own clock. Two recorders must take its stamp, and they refuse any that their marks have passed. A recorder that starts learns the highest mark from the store or from both peers. The tests are `test_a_clock_that_goes_back_reopens_no_final_request` and those in `tests/records/test_recorder.py`.
