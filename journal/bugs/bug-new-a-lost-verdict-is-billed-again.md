# New: A request whose verdict a restore lacked was billed again

**Status:** open

**Found by:** reading, and then a test of the settler on a log in memory. It was not seen on a live cluster.

**How it showed.** The usage table had counted a verdict, and the restored log lacked it. The request's page had another request
pending, so the settler read the page again, found the first request unsettled, and billed it a second time. Had the page had
nothing pending, nobody would have read it again, and the request would never have become final.

**Cause.** Only its verdict says that a request has been counted. Backups and archives are written so that no table is ahead of
its log, but one node's disk has no such order, and a damaged file can take verdicts from the middle of any source.

**What was done.** `store restore` already listed gaps in the middle of a log. It now reads the settlers' checkpoints too, and
lists a missing end that they prove. Totals are written just before their checkpoint, so a source that ends between the two can still hide one.

A checkpoint now also lists the lost stretches that its settler skipped. Any other lost stretch behind it had been read, so a
request that has a fact before one, and no verdict, is settled as in doubt. It may still be billed twice, but its look-up and
`requests_in_doubt` say so. One whose facts were lost too, and are shipped again, is not marked.

**Options that were not built.**

- Name the pending requests in each checkpoint. At the target load that is hundreds of thousands of ids every 5 s.
- Bill nothing that has a fact before such a gap, as for records that have been dropped. The requests that were truly pending
  would then get no verdict and no bill.
