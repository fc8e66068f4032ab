# Requests in a slow backlog were never billed

**Status:** fixed

**Found by:** a model that tested the records with a backlog, and another that tried the admitted limits.

**How it showed.** After five minutes without the store and a slow drain, 5 to 6% of completed requests were in no total, and the export had no hole. With no backlog, five replies went unbilled when their two recorders came back after the archive had dropped their time.

**Cause.** The settler released verdicts whatever the marks said. A fact whose time had been dropped then counted as a repeat, unless it fell in one of its scheduler's eight longest lulls.

**Fix.** A verdict stays until every trio's marks have passed its request, or else its eight-byte trace does. What still expires is named in the log, and leaves a hole. [The decision](../telling-a-late-fact-from-a-repeat.md) has the options.

**What failed.** To hold the release alone makes a deadlock: full disks refuse the backlog that would move the marks.

**Test.** `tests/records/test_expiry.py`, and `lanternfall campaign --backlog`.

**Cost.** While a trio is behind and the archive is full, the settler reads what is dropped a second time, and a page's load takes one more read.

**What is left.** A request that only a retired trio holds can still expire, if it began within 250 ms of others of its scheduler. It is named, and has a hole.
