# A20: A long reply could not be resumed across a link

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** After 34,000 tokens, a resume from another region was not answered by its healthy pod, and the reply
was made again from its start.

**Cause.** The pod sent the whole reply in one message, and a link's pacer drops any that is larger than its sender's
burst. It also drops what would wait for over two seconds, which at the smallest quota is 100,000 plain tokens, or a few
hundred with logprobs.

**Fix.** The reply is sent in pieces that fit any link, and each is made only when the link has room for it
(`pod/replay_sender.py`). A reply that grows or ends meanwhile is followed until the pieces have caught up. Its new
deltas wait their turn, and the pod ignores requests to start again.

A review found two faults in that, both in passthrough replies. One that ended during its replay was said to have
stopped short, and was made again. And after a lost delta, a replay that took over a second to reach a new token was
raced, its deltas were then ignored, and it began again until the deadline. A replay now tells of one moment at a time,
each of its deltas counts as a sign of life, and those of an attempt that is being raced are kept.

**Test.** `tests/scheduler/test_far_pods.py`: its first two tests, and
`test_each_message_of_a_passthrough_reply_fits_the_smallest_burst`. For passthrough replies, on the fake engine and not on
vLLM, `tests/engine/vllm/test_passthrough.py::test_a_reply_that_grows_while_it_is_replayed_over_a_slow_link_is_whole`, and the test after it.
`long_reply_cannot_resume_across_a_link` exits with 0.

**Cost.** A replay gets four fifths of its pod's quota, and the pod's other streams on that link wait behind it for up to about 0.7 s.
Replays share that, so many at once are slow: at the smallest quota, 40 of 8,000 tokens each stalled for up to 15 s.
