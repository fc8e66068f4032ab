# New: A request whose verdict a restore lacked was billed again

**Status:** given up for the requests that go free, and otherwise fixed

**Found by:** reading, and then a test of the settler on a log in memory.

**How it showed.** The usage table had counted a verdict, and the restored log lacked it. If the request's page had another
request pending, it was billed a second time. Otherwise it never became final.

**Cause.** Only its verdict says that a request has been counted. One node's disk can have a table that is ahead of its log,
and a damaged file can take verdicts from the middle of any source.

**Fix.** Missing evidence is not agreement. A settler that finds a gap after its checkpoint reads how far the totals have
counted. If they or the checkpoint had passed the gap's start, each request with a fact before it and no verdict gets one
that is in doubt and waived. A look-up of such a request appends a fact again, so that a page which had closed is read.

**Test.** `tests/records/test_lost_verdicts.py`.

**Cost.** Requests that were truly pending at such a gap go free.

**What was rejected.** Naming the pending requests in each checkpoint would take hundreds of thousands of ids every 5 s at
the target load.

**A second attempt.** A request whose facts were all lost and are shipped again is no longer billed twice. The horizons, or
the totals if they are ahead of the checkpoint, say how late the requests of the lost entries began, and any request from
before then that has no verdict is waived and in doubt.

**A third attempt.** A model's script lost one file of each partition while eight long replies were open, and all eight went free. A checkpoint now names the requests that it awaits (`records/awaited.py`), and those are billed. It names at most 32,768, oldest pages first, which bounds the cost that had ruled this out at 256 KiB and as many hashes for each checkpoint. Comparing each total with its surviving verdicts would cost nothing until a restore, but clears only tenants that lost no verdict in that hour.

**What naming the counted requests would cost.** A ring of keys could hold eight bytes for each request that a save counts. At 6,250 requests/s in a partition we measured 20 ms of hashing and 250 KB for each save, and a ring of 40 minutes would add 500 MB to the table and to every backup. It would serve only a restore that lacks the log's last minutes, whose time is in a hole anyway. A request that it showed to be counted would also need a billed verdict that no total counts, which release 0.4.0 would bill again. We did not build it.

**What is given up.** This is left for requests that no surviving checkpoint names. A total is a sum, and only the lost verdicts said which requests it has. Two histories, in which
different requests of one size had been counted, leave the same sources. So some request must either go free or be billed
twice, and we choose the first.

## The exact conditions of the limit

**After a restore that lacks entries which the totals had counted, some requests of that time go free.** Requests that those entries may have settled are waived and in doubt, so one that was billed also counts as waived. Name every copy that you have. *Why:* A total does not name the requests that it counted.
