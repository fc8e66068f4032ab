# `lanternfall_unfinished_total` seemed one short

**Status:** no bug

**Found by:** the check of clients' records against the promises

**How it showed.** In two live runs with faults, that counter was one below the unfinished requests, of 311 and of 578.

**Cause.** We compared it with the final answers on the seeds of the campaign through the API in which no scheduler restarted. It differed in two ways only. A resumable request whose client has left is counted 5 s after its deadline, since a resume may yet complete it, and both live runs ended before such a deadline. And a reply that was written whole is counted as completed at once, though on real engines its client may then resume an earlier event, get another reply and leave it. A counter cannot take that back.

**What to use instead.** `lanternfall_verdicts_total` counts each request once, by its final answer.
