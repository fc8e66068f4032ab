# New: A scheduler on an old disk overlooked a resume, and its client was sent other tokens

**Status:** open

**Found by:** an independent tester of the fix for [a crashed resume](bug-new-a-crashed-resume-was-overlooked.md)

**How it showed.** A scheduler's disk was copied just after it had accepted a stream. It served a resume, was killed with the pods, and came back on the copy. A resume from the first event then got another complete reply, 8 times of 8. With its own disk or an empty one, it got `resume_mismatch`.

**Cause.** By reading: a scheduler that recalls a request's acceptance takes itself to have all that it wrote of it, even if an earlier process left that on the disk. It then does not wait for the store.

**Fix.** None has been tried. Left to try: count only an acceptance that this process wrote.

**Test.** `tests/engine/vllm/test_rival_replies.py::test_nor_one_that_its_old_disk_lacks` is expected to fail.

**Cost.** None.

**Known issue.** On real engines, if a scheduler comes back on an old copy of its disk while requests from then are still within their deadlines, a resume from an earlier event can be sent other tokens than its client had, with no error, so give a scheduler its own disk or an empty one.
