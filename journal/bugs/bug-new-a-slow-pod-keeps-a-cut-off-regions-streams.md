# New: A cut-off region keeps streams that its slow pods cannot finish in time

**Status:** fixed

**Found by:** the fault campaign, with seed 9002465

**How it showed.** A region was cut off for good, and its only decode pod was twenty times slower. Two accepted requests stayed on it and ended with
`deadline_exceeded`, after 66 of 127 tokens and 463 of 560, though their clients could reach a region that was well. No token was wrong.

**Cause.** A slow pod asks for its streams to be moved, but a scheduler that is cut off knows of no other pod. It sends its clients away, and fails `/health`, only
if [a step takes over a second](bug-new-a-crawling-pod-keeps-a-cut-off-regions-streams.md), whatever their deadlines. Here one took about half a second.
The seed fails in the same way before that rule was added.

**Fix.** A scheduler looks at each stream's deadline if half of the other regions are out of sight, and every decode pod that it sees takes over twice `tpot_ms` for a
step. It lets go of those that may miss theirs at that pace, and fails `/health` until 10 s after the last, so that their clients do not come straight back. What is left of a reply
of unknown length is taken to be 300 tokens. The attempt runs on for a resume that finds nothing better, and such streams are held longer each time, up to 8 s.

An independent tester of this fix found that the last living region let go of a resume before it had caught up, so that each resume began again and all timed out.
A resume whose new attempt has made no new token is now kept (`test_the_last_region_does_not_let_go_of_a_resume_before_it_has_caught_up`), even by a region that is only cut off, [unless it is sure to be late](bug-new-a-cut-off-region-keeps-a-resume.md).

A lower threshold alone was tried first. It broke streams that would have ended in time, and a fleet whose pods were all a little too slow would have failed `/health` everywhere.

**Test.** `tests/scheduler/test_isolation.py::test_a_region_that_is_cut_off_lets_go_of_a_stream_that_its_slow_pod_cannot_finish` and the three after it, and the seed in
`tests/lab/fuzz/test_campaign.py`.

**Cost.** A scheduler cannot tell regions that are cut off from regions that are dead. So if half of the others are dead and all its pods are that slow, one stream that is short of
time makes it fail `/health`, though it still takes requests, and that stream's client has to resume every few seconds. A client that cannot resume stays, as before.
