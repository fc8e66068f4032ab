# A withdrawal that came after its verdict changed no bill

**Status:** fixed

**Found by:** a model that tested the bills on live clusters.

**How it showed.** A reply that was never sent stayed billed, though its scheduler came back and said so.

**Cause.** A settler ignored every fact of a settled request.

**Fix.** A verdict now [waits six hours](bug-a-timer-outranked-a-withdrawal.md) for that word. If it comes later still, the export lists the difference in `corrections`, with the request's id.
The final answer and the row stay as they are. The correction's key has the id, and is only ever created, so two settlers or a repeated fact make it once.

The archive may drop the verdict first, so a settler copies each verdict that bills a completion with no receipt to the usage table (`tests/records/test_dropped_verdicts.py`).

**What is left.** If the corrected try had carried its call's one bill, the call is free. A test of that in `tests/records/test_bills.py` is expected to fail.

**Test.** `test_a_withdrawal_that_comes_after_its_verdict_is_corrected_once` in `tests/records/test_usage.py`.

**Cost.** Each export makes one more listing. A settler reads the page of each completion that it bills without a receipt once more, and keeps about 500 bytes of it for good.
