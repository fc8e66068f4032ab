# A recorder that closed saves no resume until it reaches the store

**Status:** open

**Found by:** a model that tested the changes to the records.

**How it showed.** A scheduler stopped in order, and started again while the store was away. A second recorder of the only trio
then went down, and every resume timed out.

**Cause.** This is the cost of [closing a recorder](../closing-a-recorder.md), which only pods used to pay. We kept that fix. The
bugs that it ended took fewer faults, and stopped verdicts and checked resumes in every region until an operator acted.

**What is left to try.** Both peers could let it open again, by promising to list it in the log before they next mark or answer.
That promise must outlast their crashes and old disks, or verdicts would be wrong, so it needs the model of the trio first.

**Test.** `test_a_recorder_that_closed_saves_resumes_after_a_restart_without_the_store` in `tests/records/test_recorder.py` is
expected to fail.
