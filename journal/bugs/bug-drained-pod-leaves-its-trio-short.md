# A recorder that left in good order was still waited for

**Status:** fixed

**Found by:** a model that tested the operator's procedures. The campaign found the second case.

**How it showed.** A pod that hosted a recorder was drained, and one later crash in its trio held up hang-ups in every region.
The same happened when a region gave up a scheduler after another of its trio had crashed.

**Cause.** The pod never said that it takes nothing more. The scheduler could not mark once its peers had closed the trio,
since no peer confirmed its time.

**Fix.** A pod's orderly stop closes its recorder. A recorder with no peer marks as far as any other mark has got, which needs
no trust in its clock.

**Test.** `test_a_crash_after_a_recorders_pod_was_drained_leaves_no_gap` and
`test_the_last_recorder_of_a_former_trio_vouches_for_anothers_crash` in `tests/records/test_departures.py`.

**Cost.** A pod's recorder that restarts saves no resume until it has reached the store, since an old disk could hide that it
had closed. The other two still do.
