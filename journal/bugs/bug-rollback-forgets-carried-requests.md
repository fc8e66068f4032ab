# A rollback forgot carried requests

**Status:** fixed, and its cost is given up

**Found by:** a model that tested the fix beside the earlier release.

**How it showed.** A full archive had dropped the originals of carried facts, and the settler went back to 4dbbd817. Those
requests were never billed, though resumes completed them.

**Cause.** That release takes a fact for expired if its request arrived before a time in the checkpoint, and carrying raised
that time.

**Fix.** The fields which that release reads now admit the oldest carried request, and the exact times are in a new field.

**Test.** `test_a_carried_request_is_billed_by_a_release_that_cannot_tell_a_copy` in `tests/records/test_expiry.py`.

**Cost.** That release cannot tell a copy from a repeat. While it settles, an old recorder's disk that ships a dropped request
of a carried page again would have it billed again.

**What is given up.** That release knows a settled request only by its verdict, and to keep those would keep the room that the
archive needs. A repeat takes an old disk as well, and the loss did not. The test after the one above is expected to fail.
