# A fault while trios changed held up verdicts until the old trio was retired

**Status:** given up for a lost disk together with a removed node that did not close, and otherwise fixed

**Found by:** the campaign through the API (seeds 200001355, 200011333, 220000162 and 220000244).

**How it showed.** A region gained or lost a scheduler. The old trio stayed listed after every fault had healed, so requests
had no final answer, and a resume without `X-Is-Latest` timed out.

**Cause.** A node on an empty disk did not know of its old trio. A scheduler that was removed never closed. One that had
crashed could not mark again, since no peer was left to confirm its time.

**Fix.** [Each now closes or marks](../closing-a-recorder.md). Those seeds pass, and so did 200 new ones in which every run
with faults changed its trios.

**What is given up.** If one node comes back on an empty disk and another is removed without closing, the log is the same as
if their machines were cut off together and still saving resumes. Only the operator can tell.

**Test.** `test_a_trio_closes_when_its_region_loses_a_scheduler` in `tests/records/test_unseen_resumes.py`, and
`test_a_trio_that_is_dissolved_during_two_faults_leaves_no_gap` in `tests/records/test_departures.py`. There,
`test_a_trio_closes_though_one_node_lost_its_disk_and_another_was_killed_for_good` is expected to fail.

## The exact conditions of the limit

**If a recorder loses its disk while a scheduler of its trio is removed, verdicts can wait for the old trio.** It takes a removal in which that scheduler could not close its recorder, since it was killed, or stopped before the others had the new fleet file. Run `lanternfall recorders`, and retire the old trio. Requests that waited then settle in doubt. *Why:* A dead trio and a cut-off one look alike.
