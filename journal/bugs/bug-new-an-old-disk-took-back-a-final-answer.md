# New: A scheduler on an old disk turned a final `completed` into `running`

**Status:** fixed

**Found by:** an independent tester of the fix for [an old disk](bug-new-an-old-disk-hid-a-resume.md)

**How it showed.** A scheduler's disk was copied just after it had accepted a stream, which then completed and was final. The store was killed, and that scheduler came back on the copy. During a resume from an earlier event, look-ups said `running`, and afterwards named another pod. With its own disk or an empty one they gave `503`.

**Cause.** A look-up without the store took a disk that had the acceptance for all that its scheduler had written. That the answer was not final is no excuse, as [W18](bug-w18-a-final-answer-goes-back.md) had shown: the store may hold a final one that says otherwise.

**Fix.** What was read back from a disk counts only if it runs from the acceptance to an outcome that no later connection can replace, or if it has the last ending that the scheduler wrote. Under `up` that ending's checksum is kept in memory, where no restored disk can bring back an old one. The first fix lacked that second case, and `test_live.py` then failed, with `503` after a plain crash. Another tester then showed that an adopted acceptance, or a backup copied over the disk, passed for a whole history. So the second case holds only for requests that arrived after the disk last gave records to the store, and the first only for the scheduler's own records.

**Test.** `tests/api/test_true_outcomes.py::test_nor_does_one_whose_old_disk_has_only_the_acceptance`, and the two after it.

**Cost.** While the store is away, a resumable request whose first scheduler has restarted gives `503`, unless that scheduler had completed it on simulated pods, or `up` restarted it and its last ending was still waiting on its disk.
