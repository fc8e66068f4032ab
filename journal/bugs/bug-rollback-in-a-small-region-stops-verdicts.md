# Rolling back part of a small region holds up verdicts

**Status:** closed, since a cluster no longer rolls back to that release. Its tests are gone

**Found by:** a model that tested the changes to the records.

**How it showed.** A region had one scheduler and one gate. Both were upgraded, and the scheduler was rolled back to
`4dbbd817`. A hang-up in another region was not final 70 s after its deadline.

**Cause.** [Such a region has a trio](bug-a-small-region-had-no-recorders.md), which that release does not know. The one
recorder that was left stayed listed, and could not mark without a peer.

**Fix.** [It now marks alone, and a pod closes its recorder as it stops](bug-drained-pod-leaves-its-trio-short.md). It also
says, for a peer that has never been listed, that this has taken nothing.

**What is given up.** A scheduler and a gate that stop to be rolled back cannot tell that from a restart, and the old release
writes nothing for them. If they closed at every stop, a region that restarts while the store is away could save no resume.
That would fail streams for good, to spare a delay that ends when the pod is rolled back too.

**Test.** `test_marks_go_on_while_two_nodes_are_rolled_back_to_a_release_without_their_trio`, of which one case is expected to
fail, and the test after it, in `tests/records/test_departures.py`.

**A second attempt.** We let whichever recorder stopped first close, which ended this. [It failed resumes in other
cases](bug-closed-scheduler-saves-no-resume.md), so we undid it.
