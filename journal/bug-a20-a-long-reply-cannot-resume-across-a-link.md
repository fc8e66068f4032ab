# A20: A long reply could not be resumed across a link

**Status:** fixed

**How it showed.** After 34,000 tokens, a resume from another region was not answered by its healthy pod, and the reply
was made again from its start.

**Cause.** The pod sent the whole reply in one message, and a link's pacer drops any that is larger than its sender's
burst.

**Fix.** The reply is sent in pieces as large as a frame, which fit any link.

**Test.** `tests/scheduler/test_far_pods.py::test_a_reply_larger_than_its_pods_burst_on_the_link_is_resumed_at_once`.
`long_reply_cannot_resume_across_a_link` exits with 0.

**Cost.** The pod's other streams on that link wait behind the pieces, for up to 2 s on the smallest quota. By
arithmetic, that quota queues about 90,000 tokens at once, and any beyond that are treated as lost on the way.
