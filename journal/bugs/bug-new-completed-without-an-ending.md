# New: A reply was `completed` though its ending was never sent

**Status:** given up for what is left, and otherwise fixed

**Found by:** an independent tester of the core

**How it showed.** A scheduler was killed as the last token of a stream that could not be resumed arrived. The client had all 80 tokens and then a broken connection, and the final record said `completed`.
That happened once by chance, and in 3 of 4 staged runs. The usage was that of the tokens delivered. That an unstreamed reply has the same window was read, and not run.

**Cause.** An ending [waits until its record is safe](../../docs/guarantees.md), and the scheduler can die between the two.

**Fix.** None is possible. No step both writes to a client and saves a record, so a crash can always fall between them, and whoever reads the record cannot tell on which side of the write it fell.
The other order loses the bill of a reply that its client saw complete, which is worse.

**Test.** `tests/api/test_record_safety.py::test_a_reply_whose_scheduler_dies_before_it_sends_the_ending_is_not_completed` is expected to fail.

**Cost.** None.

**Since [recorders](../recording-first.md) replaced the request log,** the mechanisms above are gone. The test is in `tests/api/test_record_safety.py`.

**A second attempt.** The gap remains, but it need not be hidden. [A completion is saved as
unsent](../recording-before-telling.md), and then gets a receipt or a withdrawal. So a connection that breaks in the gap
leaves `cancelled`, billed for what was written, and a scheduler that dies in it leaves `usage_in_doubt`. Each completion
costs one more fact. The tests are
`tests/api/test_record_safety.py::test_a_completion_is_withdrawn_if_its_client_leaves_before_the_ending` and
`test_a_reply_whose_scheduler_dies_before_it_sends_the_ending_is_in_doubt`.

**A third attempt.** The scheduler's next run can tell on which side of the write the crash fell, and
[withdraws the completion](../withdrawing-after-a-crash.md). What is left needs the loss of its machine, or 30 s without it.
