# A2: A scheduler that was cut off from the other nodes held its streams until their deadlines

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Clients could still reach it, and its keep-alives kept them there, beside a scheduler and pods that
were well.

**Cause.** Hints were given only for a pod in another region, and are no use to a client with one URL.

**Fix.** A scheduler with no pod pings the others. Unless all say that they have none either, it breaks its resumable
streams' connections after about a second (`Isolation`, in `scheduler/redirects.py`). A stream that comes back is held
for longer, up to 8 s. One that cannot be resumed stays, since the cut may heal. The simulator's and the campaign's
clients are let go in the same way.

On real engines, a stream that is let go leaves its attempt running, and each new request used to end one of those beyond
eight. A paused pod could read that before the resume's claim. A request for which there is no pod now ends none
(`tests/engine/vllm/test_resumes.py::test_a_request_that_no_pod_can_take_ends_no_attempt_that_was_left_running`).

**Test.** `tests/scheduler/test_isolation.py`, and
`tests/api/test_resume.py::test_a_scheduler_that_is_cut_off_breaks_only_the_streams_that_can_be_resumed`. The review's
`cut_off_scheduler_strands_streams` now exits with 0.

**Cost.** `Pong` has a new field. While the fleet has no pod and a scheduler is silent, resumable streams reconnect
every 1 to 8 s. A client that sends `X-Resumable` and then does not resume sees a broken connection there, where it used to
get an ending. The audit has such clients, and failed on one. Those now resume, and must then get an ending in time. A break
while the scheduler has a pod in reach is [still a breach](../checkers-tightened.md#broken-connections).
