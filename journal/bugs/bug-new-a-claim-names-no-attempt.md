# New: A resume was sent an older attempt than the one on its record

**Status:** fixed

**Found by:** [the campaign through the API](../the-campaign-through-the-api.md), in one of about 2,000 seeds

**How it showed.** On engines that do not repeat themselves, a stream failed over to the pod that it was already on. While the new
attempt was being prefilled, a resume without `X-Is-Latest` claimed it. The pod replayed the stopped attempt, which had four tokens more.
The first connection, which nobody read, then completed the new attempt. The client's next resume got `resume_mismatch`, and the final
record said `completed`, with no doubt, for a reply whose tokens were not the client's.

**Cause.** A claim names the request. Pods do not know the attempt numbers that records use, so the resume recorded one attempt and sent
another, and the two looked like one branch. No token was seen to change, since later resumes are held to each connection's digest.

**Fix.** The scheduler's core now numbers each attempt as it offers it (`protocol/attempts.py`). Event ids and records take that number, every claim names it, and a
pod answers only for that attempt. A claim of an attempt that is still being prefilled stops it, and tells its scheduler. Before, it ran on beside the resume's new attempt, on the same branch.

The first attempt could not simply be 0. An offer whose grant is lost may have made tokens before the request is offered again, to the same pod.

**An earlier fix** had the pod forget a stopped attempt when a claim came while another was being prefilled. It missed a stopped attempt that had finished, two attempts that both
ran, and a new attempt on another pod. It could also forget the very attempt that the claim meant.

**Our wrong guess.** We first blamed this fix for two failed seeds, and took it back. They came from [another change](bug-new-a-stop-drops-the-last-ends.md).
