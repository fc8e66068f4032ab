# New: A resume was sent an older attempt than the one on its record

**Status:** fixed in the case that was found

**Found by:** [the campaign through the API](../the-campaign-through-the-api.md), in one of about 2,000 seeds

**How it showed.** On engines that do not repeat themselves, a stream failed over to the pod that it was already on. While the new
attempt was being prefilled, a resume without `X-Is-Latest` claimed it. The pod replayed the stopped attempt, which had four tokens more.
The first connection, which nobody read, then completed the new attempt. The client's next resume got `resume_mismatch`, and the final
record said `completed`, with no doubt, for a reply whose tokens were not the client's.

**Cause.** A claim names the request. Pods do not know the attempt numbers that records use, so the resume recorded one attempt and sent
another, and the two looked like one branch. No token was seen to change, since later resumes are held to each connection's digest.

**Fix.** When a claim comes while a new attempt of its request is being prefilled, the pod forgets the stopped, unfinished attempt. The resume then asks again.

**What is left.** Pods still do not know the records' attempt numbers. Putting those in offers and claims would rule out the whole kind, and has not been done. We know of no other case.

**Our wrong guess.** We first blamed this fix for two failed seeds, and took it back. They came from [another change](bug-new-a-stop-drops-the-last-ends.md).
