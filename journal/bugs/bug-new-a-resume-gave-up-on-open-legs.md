# New: A resume failed while a connection that its client had left went on to complete

**Status:** open

**Found by:** [the campaign through the API](../the-campaign-through-the-api.md), in about two of 750 seeds

**How it showed.** On engines that do not repeat themselves, a request's first connection had no end on record. A resume made the reply
again, and its client left that connection without the scheduler noticing. The next resume, without `X-Is-Latest`, got `resume_mismatch`.
The abandoned connection then completed, and the final record said `completed`, with no doubt. The reply was billed whole.

**Cause.** Open legs on two attempts may each have sent anything, so a checked resume can follow neither, and gives up after 3 s. Its
error makes no claim about the request. `outcome` counts a failure as a rival only if it is a latest leg's, or is on another branch.

**A fix** would count any later `resume_mismatch` as a doubt. That would also let any tenant delay its own record by six hours, so it was not tried.
