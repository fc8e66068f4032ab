# A rollback forgot carried requests

**Status:** given up for a disk that is put back, and otherwise fixed

**Found by:** a model that tested the fix beside the earlier release.

**How it showed.** A full archive had dropped the originals of carried facts, and the settler went back to 4dbbd817. Those
requests were never billed, though resumes completed them.

**Cause.** That release takes a fact for expired if its request arrived before a time in the checkpoint, and carrying raised
that time.

**Fix.** The fields which that release reads now admit the oldest carried request, and the exact times are in a new field.

**Test.** `test_a_carried_request_is_billed_by_a_release_that_cannot_tell_a_copy` in `tests/records/test_expiry.py`.

**Cost.** That release cannot tell a copy from a repeat. While it settles, an old recorder's disk that ships a dropped request
of a carried page again would have it billed again.

**A second attempt.** A recorder that died holds only the facts of its last seconds. So a carried page now also keeps the
verdicts of the requests that were open within 15 s of an absent recorder's last mark, and that release takes them for
settled. The tests are `test_nor_does_it_for_a_recorder_that_has_been_away_since` and the one after it.

**What is given up.** A disk that is put back from a snapshot, or that of a recorder which ran on without the store before it
died, can hold any request. That release admits facts by one time for each page, and knows a settled request only by its
verdict. To carry every verdict would keep 200 of each request's 530 bytes for as long as a trio is silent, so the archive
would fill and the store refuse all records. To undo the first fix would lose every carried request at a rollback, with no old
disk at all. `test_that_release_does_not_bill_a_dropped_request_of_the_same_page_again` is expected to fail.
