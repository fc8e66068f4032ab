# A late resume ends the live stream

**Status:** fixed

**Found by:** a model that tested the fixes to clients and limits

**How it showed.** With a tenant at `max_streams`, an abandoned resume arrived about 1.5 s late, and the live stream ended with `superseded`. Our client and the front both failed. They passed with room for a second stream, or if the late resume was dropped.

**Cause.** `api/reply/delivery.py` ended the connection that arrived first, and neither our client nor the front resumes after `superseded`.

**Fix.** Connections are ordered as their client sent them, by the event id's rank and `X-Sent-Before`, and not by arrival. A resume takes the place only of an earlier try, and otherwise waits as any resume does. The processes at one port share that number in a row of its own, so the table's layout is unchanged. A resume whose client has already hung up ends nothing.

**What was rejected.** Having our client resume after `superseded` would mend only that client, and two live tries would then end each other for ever.

**What is left.** Two tries from one event that neither count themselves nor hang up cannot be told apart, so the later arrival wins.

**Test.** The last three of `tests/api/test_shared_port.py`.
