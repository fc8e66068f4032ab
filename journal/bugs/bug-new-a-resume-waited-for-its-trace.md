# New: A resume waited up to 10 s for the store or a peer

**Status:** given up

**Found by:** the project's developers; how is not recorded

**How it showed.** A scheduler lost the store and every peer, and sent a resume only keep-alives, though its pod had the
whole reply. With a deadline of 2 s the resume timed out. A scheduler that crashed while the store was away and had no
peer, as in a fleet of one, held resumes for its first 10 s, or refused them if their deadline was nearer.

**Cause.** [L12's fix](bug-l12-a-restart-leaves-outcomes-unknown.md). A watermark promised that for 10 s every resume would
first leave a trace elsewhere, and a scheduler that reached nobody could not take the promise back. A shorter one would
cover no restart.

**Fix.** There is no promise, and no resume waits for its trace. The process keeps a `CrashNote` in memory that it shares
with its supervisor. It clears the note before a resume is served, and sets it again once the trace has arrived. Its
successor leaves a gap unless it finds the note set. A trace may now arrive late, so a reader waits until every other
watermark has passed the restart. The note also says that the store lists the scheduler as running, and then a start needs no
witness. This takes one name not to be run from two places at once.

A start with no such note still waits. It cannot tell a crash from an orderly stop whose disk was swapped, and
[serving at once then made a false final answer](bug-new-a-disk-swapped-twice-hides-a-resume.md). It reaches nobody and its disk may be swapped again,
so nothing that it does can be seen later. Either it waits, or no orderly restart can ever be vouched for, which is L12 again.
One whose disk shows an orderly stop goes on refusing after those 10 s. A newer fleet file may have dropped it, and readers then take it
for gone, so a resume that it served would make a final answer false.

**Test.** In `tests/api/test_short_crashes.py`: `test_a_scheduler_that_reaches_nobody_serves_a_resume_at_once_and_it_is_not_denied`
and those after it. They replace four tests of the wait and the promise.
`test_so_does_one_that_has_no_supervisor` is expected to fail. The review has no script.

**Cost.** A crash leaves a gap again if the scheduler is run by `lanternfall node`, if its `up` dies too, or if it comes in
the milliseconds after a resume begins. A fleet of one or two schedulers now has its crashes covered too.

**Since [recorders](../recording-first.md) replaced the request log,** the mechanisms above are gone. The test is in `tests/api/test_true_outcomes.py`.

**Known issue.** A scheduler that reaches neither two recorders of one trio nor the store sends a resume only keep-alives until it does.

**Why it is given up.** We did serve such resumes, as above, and it made false final answers: the other side settles the
request without knowing of them. A fault may cost time, but not a right answer. After 1.5 s the stream suggests another
scheduler, and otherwise it ends with an error before its deadline.

## The exact conditions of the limit

**A scheduler that reaches neither the store nor two recorders of one trio serves no resume.** It sends only keep-alives until it does. Resume at another scheduler. *Why:* A resume that is not on record could contradict a verdict.
