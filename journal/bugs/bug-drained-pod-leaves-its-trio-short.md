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

**Cost.** A pod that has closed saves no resume until it has reached the store again. So of two pods in a trio only the last
closes, and the first must be retired like any recorder that is gone. If a closed pod returns on an old disk, and neither peer
has read the log since, nobody knows that it had closed. That joins [the other case of an old
disk](bug-a-retired-trio-was-only-cut-off.md).

**What failed.** At first no pod caught up from its peers at all. A model that tested the fix showed that resumes then timed
out if pods restarted while the store was away. `test_pods_that_restart_without_the_store_save_resumes` shows it.

**A second attempt.** [Whichever pod stops first now closes](../closing-a-recorder.md), with a vote that a peer keeps on
its disk. That ended both the wait for the first pod and the case of the old disk. The test is
`test_nor_does_one_after_the_first_of_two_such_pods_was`.

On a busy machine, 3 of 10 such pods did not close, since the controller ended each as soon as it had no streams. It now lets a
recorder's pod that has had notice stop by itself. `test_a_recorders_pod_that_has_had_notice_is_left_to_stop_by_itself` in
`tests/controller/test_keeping_pods.py` shows that.
