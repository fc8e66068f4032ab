# New: A resume was sent an older attempt than the one on its record

**Status:** open

**Found by:** [the campaign through the API](../the-campaign-through-the-api.md), in one of about 2,000 seeds

**How it showed.** On engines that do not repeat themselves, a stream failed over to the pod that it was already on. While the new
attempt was being prefilled, a resume without `X-Is-Latest` claimed it. The pod replayed the stopped attempt, which had four tokens more.
The first connection, which nobody read, then completed the new attempt. The client's next resume got `resume_mismatch`, and the final
record said `completed`, with no doubt, for a reply whose tokens were not the client's.

**Cause.** A claim names the request. Pods do not know the attempt numbers that records use, so the resume recorded one attempt and sent
another, and the two looked like one branch. No token was seen to change, since later resumes are held to each connection's digest.

**A fix** would put the record's attempt number in offers and claims, and have a pod answer only for that attempt.

**What failed.** A smaller fix had the pod forget a stopped, unfinished attempt when a claim came while a new attempt of that request was being prefilled. This bug's
test then passed. But in two seeds of `test_after_partitions_our_clients_records_are_all_final_and_true`, a record of the shipped client's kind was no longer final. That was not
traced, and the change was taken back.
