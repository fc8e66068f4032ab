# New: `explain` denied a request whose record had expired

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** The API answered `request_expired` for a completed request, and `explain` said that no accepted request has that id.

**Cause.** It gave that message for any `404`, as did the dashboard.

**Fix.** They read the code, and say that records so old are no longer kept.

**Test.** `tests/dashboard/test_look_ups.py`.

**Cost.** None.
