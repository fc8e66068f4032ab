# L12: A restart left every recent hang-up unknown

**Status:** given up for what is left, and otherwise fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Draining or killing any scheduler left other schedulers' hang-ups `unknown` for good, with no usage.

**Cause.** Every start left a gap in the watermark. A disk alone proves nothing: another process may have served a
resume without the store, and the disk been rolled back.

**Fix.** A clean stop is noted in the store and then on the disk, and a start that finds both within 9 s leaves no gap.
A process which finds the note serves no resume until it has changed its entry in the store, or another scheduler has
agreed to leave a gap instead (`guard.py`). One with no note does the same, but only for its first 10 s. New requests
need no such care, since without their own ending they are never final.

A crash needs no disk at all. Each resume's record goes to a peer, whose own watermark covers it, and a note in the
supervisor's memory says whether all have arrived (`traces.py`). A start that finds this, however much later, leaves no gap either, and only requests with a
connection that never ended are `unknown`. [At first resumes waited for that](bug-new-a-resume-waited-for-its-trace.md). A gap that was owed, as a witness or for a lost
record, once died with the process, so the note is blank until the store has it. Two restarts that overlap count as a gap, since one may have lost the other's
traces. The note also has the store's last receipts, so a start can tell if the store has since lost a trace or a gap. Without
them only 9 s from the last watermark were covered, and so no crash while the store was away. A start now waits up to 3 s
for the store, since one in another region took over 1 s, and the witnesses that were then needed left gaps.

Live, with one scheduler killed or wiped every 15 s, 7 of 215 unfinished requests stayed `unknown`, where 152 of 295 had.
With fifteen restarts in 90 s, many of them long or together, half still did. Both were measured before long stops were covered.

No fix for a long stop is possible without that note. A scheduler that reaches nobody must sooner or later serve resumes. It then
leaves no trace, and if its disk is rolled back, the next process and every peer see exactly what they would after a
long stop. Vouching for that made [a false final answer](bug-new-a-disk-swapped-twice-hides-a-resume.md). Raising
`ALONE_S` covers longer stops, and holds the resumes of one that starts alone for as much longer. Nor can the usage be known of a
connection that was open at a crash, unless every write to a client waited for a disk or a peer, and even then not whether the last write was made. Two overlapping
restarts look the same whether or not one held the other's only trace, and a third copy would only move that to three.

**Test.** `tests/api/test_short_crashes.py`, `tests/api/test_true_outcomes.py::test_an_orderly_restart_loses_no_outcome`
and `test_a_disk_rolled_back_to_an_orderly_stop_hides_no_resume`. `test_a_long_orderly_stop_loses_no_outcome`, which has no supervisor, is expected
to fail. `restart_leaves_outcomes_unknown` exits with 0.

**Cost.** After an orderly stop, a scheduler that reaches neither the store nor a witness answers resumes
with `503`. One that cannot tell how it ended holds them for up to 10 s. Watermarks and copies have new fields.

**Since [recorders](../recording-first.md) replaced the request log,** the mechanisms above are gone. The test is in `tests/api/test_true_outcomes.py`.

**A second attempt.** [The `200` waits for the open](../recording-before-telling.md), so every accepted request has a record.
A stream records its position after its first tokens and then every 10 s, which bounds what a crash leaves unbilled. The
tests are `tests/api/test_record_safety.py::test_no_200_is_sent_before_the_request_is_on_record` and
`tests/api/test_true_outcomes.py::test_a_stream_whose_scheduler_is_killed_is_billed_up_to_its_last_recorded_position`.

**Known issue.** A stream that dies with its scheduler, and that no resume completes, has `usage_in_doubt`, and about its
last 10 s of tokens are not billed. A kill before a write and one after it leave the same records, so no count can be exact.

**What is given up.** To record each token before it is written would bill tokens that were never sent, and to record it
afterwards leaves this gap. Its size is a choice of cost, but no size is zero.

## The exact conditions of the limit

**A stream that dies with its scheduler is not billed for about its last 10 s of tokens.** Unless a resume completes it, it has `usage_in_doubt`, and it is `unknown` if nobody resumed it. So is one whose client hung up just before the crash. Stop schedulers with SIGTERM. *Why:* No step can both write a token and record it.
