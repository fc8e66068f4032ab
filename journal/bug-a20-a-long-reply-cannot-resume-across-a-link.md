# A20: A long reply could not be resumed across a link

**Status:** partly fixed

**How it showed.** After 34,000 tokens, a resume from another region was not answered by its healthy pod, and the reply
was made again from its start.

**Cause.** The pod sent the whole reply in one message, and a link's pacer drops any that is larger than its sender's
burst.

**Fix.** The reply is sent in pieces as large as a frame, which fit any link. A passthrough reply's messages had 256
deltas whatever their size, which with logprobs fitted no small burst; they are now cut by size too. What remains is a
reply of more than the pacer queues: its last pieces are dropped, and the rest is made again. Queueing more would hold
up the pod's other streams. The lead is for the scheduler to ask for one window at a time, which on real engines needs a
way to name the attempt whose reply is meant.

**Test.** `tests/scheduler/test_far_pods.py::test_a_reply_larger_than_its_pods_burst_on_the_link_is_resumed_at_once`.
`long_reply_cannot_resume_across_a_link` exits with 0. That test's longer case is expected to fail: 120,000 tokens stall
for 36 s. For passthrough replies, `test_each_message_of_a_passthrough_reply_fits_the_smallest_burst`.

**Cost.** The pod's other streams on that link wait behind the pieces, for up to 2 s on the smallest quota.

**Known issue.** A reply that is larger than two seconds of its pod's quota on a link (at the least about 400 KB:
100,000 plain tokens, or a few hundred with logprobs) cannot be resumed at once from another region, and stalls or
fails, so resume such a reply in its pod's region.
