# A verdict made in a partition omitted the first plan

**Status:** fixed

**Found by:** the check of clients' records against the promises.

**How it showed.** A cut-off region accepted a stream, and a resume completed it elsewhere. The final answer had no
acceptance, and its only plan was the recovery's, which counts the tokens already made as well as the prompt.

**Cause.** The completion was settled before the first leg was in the log.

**Fix.** [It now waits for that leg](bug-resume-forgets-its-call-key.md). If its region loses its disks meanwhile, [that
record is lost](bug-new-a-regions-disks-take-both-copies.md).

**Test.** `test_nor_need_one_whose_first_leg_is_in_a_cut_off_region` in `tests/records/test_bills.py`.
