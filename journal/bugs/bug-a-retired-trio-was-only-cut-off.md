# A verdict can be wrong if a trio that was only cut off is retired

**Status:** given up for what is left, and otherwise fixed

**Found by:** the model of the records.

**How it showed.** A resume that such a trio saved after its retirement is missing from the verdict, and nothing said so.

**Cause.** A dead trio and a cut-off one look alike, so retiring is the operator's word.

**Why no fix seemed possible.** The cut-off side must go on serving, and cannot hear that it was retired. The other side must
either wait for good for a trio that is really gone, or give final answers without it. Final answers never change. The model's
other case is alike: a trio that restarts with no store, an old disk and every clock set back sees just what it would have
seen at that earlier time, when it had to serve.

**Fix.** The silence is fixed. A settler that reads the completion of a request which was settled as unfinished logs its id
and counts it, and `RecordsCameTooLate` fires.

**A second attempt.** The cut-off side can hear of it after all, from the client that comes to resume. Event ids name the trios
that the request's first scheduler knew to be retired, and their word does not save a resume of it. A request whose ids lack the
name settles in doubt. A count of retirements would have been shorter. But a scheduler that restarts without the store knows no
count, and would then have refused every resume in any fleet that had ever retired a trio.

It costs one byte in each fact. For a week after a retirement it costs three more in a resumable request's facts, and six characters
in each event id. A scheduler of 0.3.1 takes those for the end of the plan's reason, and ignores them.

**Test.** `tests/api/test_retired_trios.py`, and `test_a_hang_up_is_unknown_if_a_retired_trio_may_have_saved_a_resume` in
`tests/records/test_lost_legs.py`. The model of the roster has the rule, and the model of a trio shows the case that is left.

**Look-ups.** Only settlers had that rule. Before the verdict, a look-up took its view for complete without the retired trio, and
said `failed` of a reply that the trio had completed (seed 712000071). It now applies the same rule, and says `unknown`.

**A third attempt.** A final answer cannot change, but its bill can. When an end comes for a request that was billed in doubt, the settler reads that page again and lists the difference among the export's `corrections` (`records/truths.py`). If that try now has the better claim to its call's bill, the bill moves. A free verdict is left alone, since after a restore it may stand for a request that lost entries had billed.

The hole of a retired trio also stays open until `--stopped`, where it had ended after a week. A retirement by release 0.4.0 keeps the week. Otherwise an upgrade would have put in doubt every bill since a retirement of long ago. We did not make event ids name the trio for longer too: they hold 16 names, and a seventeenth would leave every resumable request in doubt.

The tests are `test_resumes_that_only_a_retired_trio_had_raise_the_bill_when_they_come` in `tests/records/test_bills.py`, and `test_a_retired_trio_may_serve_on_until_it_is_said_to_have_stopped` in `tests/records/test_usage.py`.

## The exact conditions of the limit

**The final answer of a reply that a retired trio resumes can have too few tokens, with `usage_in_doubt`.** In seed 712000967 the first connection
completed with 25 tokens, of which its client had 14. The trio was then retired, and the client resumed there 0.2 s later, on an engine that
made 40. The verdict came 30 s after the first completion, and before the trio was back. *Why:* The client's last event was older than
the retirement, and nothing else crossed the cut, so that scheduler saw just what it sees in any partition, where it must serve. It could
save nowhere else. And a settler that waited for the trio would undo the one thing that retiring is for.

**A verdict can miss a resume that a cut-off trio saved, if that trio was retired over a week before, or one of its recorders returned on an old disk while all its clocks went back.** `RecordsCameTooLate` fires if such a resume completed and is shipped. Stop the nodes of a trio that you retire, and keep clocks in sync. *Why:* Such a trio sees just what it would at a time when it had to serve.
