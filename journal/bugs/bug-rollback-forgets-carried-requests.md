# A rollback forgets carried requests

**Status:** open

**Found by:** a model that tested the fix beside the earlier release.

**How it showed.** A full archive had dropped the originals of carried facts, and the settler went back to 4dbbd817. Those
requests were never billed, though resumes completed them.

**Cause.** That release takes all of their facts for expired.

**Fix.** None. It has no way to tell a carried fact from a repeated one.

**Test.** `test_a_carried_request_is_billed_by_a_release_that_cannot_tell_a_copy` in `tests/records/test_expiry.py`, which is
expected to fail.
