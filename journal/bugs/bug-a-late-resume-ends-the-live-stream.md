# A late resume ends the live stream

**Status:** open

**Found by:** a model that tested the fixes to clients and limits (P9)

**How it showed.** With a tenant at `max_streams`, an abandoned resume arrived about 1.5 s late, and the live stream ended with `superseded`. Our client and the front both failed. They passed with room for a second stream, or if the late resume was dropped.

**Cause.** `api/reply/delivery.py` ends the connection that arrived first, and neither our client nor the front resumes after `superseded`.

**Fix.** None has been tried, for lack of time.

**Test.** None yet.
