# Rolling back part of a small region holds up verdicts

**Status:** open

**Found by:** a model that tested the changes to the records

**How it showed.** A region had one scheduler and one gate. Both were upgraded, and the scheduler was rolled back to
`4dbbd817`. A hang-up in another region was not final 70 s after its deadline. It cleared once the gate was rolled back too.

**Cause.** [Such a region now has a trio](bug-a-small-region-had-no-recorders.md), which the last release does not know. The
one recorder that is left stays listed, and cannot mark without a peer.

**Fix.** None. Roll back that region's scheduler, gate and first pod together. We kept the trio, since this delay ends with
the rollback, whereas without a trio the region refuses every request whenever it is cut off.

**Test.** `tests/records/test_recorder.py::test_marks_go_on_while_only_the_gate_of_such_a_region_has_its_trio` is expected to
fail. It stops two recorders, and does not run the old release.

**Cost.** None.
