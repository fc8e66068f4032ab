# New: A request whose verdict a restore lacked was billed again

**Status:** partly fixed

**Found by:** reading, and then a test of the settler on a log in memory.

**How it showed.** The usage table had counted a verdict, and the restored log lacked it. If the request's page had another
request pending, it was billed a second time. Otherwise it never became final.

**Cause.** Only its verdict says that a request has been counted. One node's disk can have a table that is ahead of its log,
and a damaged file can take verdicts from the middle of any source.

**Fix.** Missing evidence is not agreement. A settler that finds a gap after its checkpoint reads how far the totals have
counted. If they or the checkpoint had passed the gap's start, each request with a fact before it and no verdict gets one
that is in doubt and waived. A look-up of such a request appends a fact again, so that a page which had closed is read.

**Test.** `tests/records/test_lost_verdicts.py`.

**Cost.** Requests that were truly pending at such a gap go free. One whose facts were all lost too, and are shipped again,
can still be billed twice.

**What was rejected.** Naming the pending requests in each checkpoint would take hundreds of thousands of ids every 5 s at
the target load.
