# New: A scheduler on an old disk overlooked a resume, and its client was sent other tokens

**Status:** fixed

**Found by:** an independent tester of the fix for [a crashed resume](bug-new-a-crashed-resume-was-overlooked.md)

**How it showed.** A scheduler's disk was copied just after it had accepted a stream. It served a resume, was killed with the pods, and came back on the copy. A resume from the first event then got another complete reply, 8 times of 8. With its own disk or an empty one, it got `resume_mismatch`.

**Cause.** A scheduler that recalls a request's acceptance takes itself to have all that it wrote of it, even if an earlier process left that on the disk. It then does not wait for the store.

**Fix.** Records that were read back from the disk are never taken for all that the scheduler wrote. Look-ups without the store were first left out, which was [a mistake](bug-new-an-old-disk-took-back-a-final-answer.md).

**Test.** `tests/engine/vllm/test_rival_replies.py::test_nor_one_that_its_old_disk_lacks`.

**Cost.** After a restart on its own disk, such a resume waits for the store, as after a restart on an empty one.
