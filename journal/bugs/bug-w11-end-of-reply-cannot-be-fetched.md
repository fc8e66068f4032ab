# W11: The end of a completed reply could not be fetched in the last 1.45 s

**Status:** given up for what is left, and otherwise fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A client lost the end of a reply, and resumed a second before its deadline. It heard
`resume_timed_out`, and the record said `completed`.

**Cause.** A resume that late may follow a timeout on another connection, to which nothing may be added. So it was
failed without asking anybody. An earlier one could run out of time waiting for a pod, or under `max_streams`.

**Fix.** A scheduler keeps the tokens of each resumable reply that it completes, and so does its neighbour
(`api/replies.py`). A reply that completes just in time goes to every scheduler. A resume that is near its deadline asks
for them, checks them against what its client has, and sends the rest at once. The pod's word would not do: it may have
finished a reply whose client had already been told that it timed out. The tokens are not in the record, because no log
may hold a reply.

If only the record of the completion is found, a pod is asked, until 0.6 s before the deadline. That was 0.3 s at first,
and on saturated cores such resumes ended up to 0.19 s late.

In a live run of 2,000 requests with deadlines of 3 s and frozen schedulers, no such resume failed or ended late.

At first only plain replies of up to 16,384 tokens were kept, for two minutes. Now each is kept until its deadline, and so
is a passthrough with up to 64 KiB of deltas. A longer plain reply is served only by its own scheduler and the neighbour,
since a tenant could fill a link by asking for it. Some bound must remain, because no disk may hold a reply. Beyond it a pod is asked.

**A client can outrun the copy.** A later live check had 21 such timeouts, which we first took for the limit below. But only one had a partition, and nine had no fault at all.
The client had the last token, and was at another region's scheduler within a millisecond, before the reply's copy had crossed the link and before its end had been sent to the recorders. That scheduler
asked once, found nothing, and gave up, sometimes after 0.09 s of its 0.3 s. It now asks its region's two outposts seven times, 40 ms apart, and gives up only when its time is up. Having outposts remember
a question would save six small messages to each within the region, but needs state with its own bound. Copies also go to outposts from 1.5 s before the error is due, not 1 s, since a resume's last look can be 1.25 s before it.
`tests/api/test_across_regions.py` shows the race in virtual time. It failed there only with round trips of 250 ms.
Live, the scenario that aims at this went from 17 timeouts in 666 to 1 in 657, in one run each, on different seeds. In that one, five of six schedulers were frozen, the reply's own from the instant
of its last token, so no running scheduler had a copy. Another scenario had one across a frozen link.

The rest cannot be fixed. A scheduler that hears from nobody who knows cannot tell a completed reply from one whose
client was told that it timed out, and it must still answer before the deadline. Nor can a reply be kept at every
scheduler before it ends, since no ending may wait for one that is away.

That reaches further back than 1.5 s for a long prompt or reply. A tester's client asked a cut-off region 2.2 s before its deadline, and a pod there took the work. But the prefill of
9,620 tokens takes 0.9 s, and the 80 tokens had taken 1.9 s the first time.

**Test.** In `tests/api/test_resume.py`: `test_the_end_of_a_reply_that_completed_can_be_fetched_until_its_deadline`,
`test_a_late_resume_of_a_completed_reply_needs_neither_a_pod_nor_its_scheduler` and those after it, and
`test_a_resume_adds_nothing_to_a_reply_that_was_given_up`. That replaces two tests which expected the timeout for a
reply that had completed. The review's `end_of_reply_cannot_be_fetched` and `lost_ending_not_fetched` exit with 0.
`tests/engine/vllm/test_kept_passthroughs.py` has the passthroughs. `test_so_can_it_while_a_scheduler_is_silent` has a case that is expected to fail.

**Cost.** Three messages, up to 32 MiB at each scheduler, and each resumable reply's tokens once more within its region. An open passthrough
holds up to 64 KiB more, out of the room for prompts, while that is less than half full.
A late resume costs two questions to every scheduler, and hears `resume_timed_out` up to 0.3 s later if one is silent.

**Known issue.** A client that loses the end of a completed reply, and resumes in the last 1.5 s before its deadline or too late for a pod to make it again, gets `resume_timed_out` if its record and a scheduler that has the reply cannot both be reached in time: because they are silent or far away, or it is very long, was crowded out of memory or was lost with both its holders.

## The exact conditions of the limit

**A very late resume for the end of a completed reply can get `resume_timed_out`.** In the last 1.5 s before the deadline, or when no pod has time to make the reply again, the resume needs both the record and a scheduler that still has the reply in memory. Leave some seconds to spare in `X-Deadline-Ms`. *Why:* Nothing else has the tokens in time.
