# Rolling back part of a small region holds up verdicts

**Status:** fixed

**Found by:** a model that tested the changes to the records.

**How it showed.** A region had one scheduler and one gate. Both were upgraded, and the scheduler was rolled back to
`4dbbd817`. A hang-up in another region was not final 70 s after its deadline.

**Cause.** [Such a region has a trio](bug-a-small-region-had-no-recorders.md), which that release does not know. The one
recorder that was left stayed listed, and could not mark without a peer.

**Fix.** [It now marks alone, and a pod closes its recorder as it stops](bug-drained-pod-leaves-its-trio-short.md). It also
says, for a peer that has never been listed, that this has taken nothing.

**A second attempt.** If only the pod stayed on the new release, nobody had closed. [Whichever recorder stops first now
does](../closing-a-recorder.md).

**Test.** `test_marks_go_on_while_two_nodes_are_rolled_back_to_a_release_without_their_trio` and the test after it, in
`tests/records/test_departures.py`.
