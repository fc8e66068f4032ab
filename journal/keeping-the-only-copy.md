# Keeping the only copy of a reply

On engines that do not repeat themselves, a running attempt is the only copy of its reply. Four separate rules could end it while its client was on its way back, and each gave `resume_mismatch` with a bill. Models that tested release 0.4.0 showed them on stand-in engines.

| What ended it | How it showed |
|---|---|
| A timer of 10 s | A client that was away for 13 s lost every stream |
| A tenant's new request, once it had over eight such attempts | 18 of 24 streams were lost in an outage of 2 s |
| The same timer, while the resume waited to be rendered | 25 of 40 streams with images were lost after one reset |
| A pod's full replay buffer, after 30 s | From reading |

## The rule

The attempt runs for 60 s, which is as long as our client looks for a scheduler. A resume keeps it from its headers on. Only its own client can end it sooner. In return it counts against its tenant as its stream did.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How long? | 60 s | Until the deadline: that is hours for a long reply, and all of it unbilled |
| How does a client say that it has left for good? | `DELETE /v1/stream`, at any scheduler, which tells the pod, which tells the attempt's scheduler | Bytes on the stream's own connection: no proxy passes them on. A reset in place of a close: our client also closes a connection in order to resume |
| Who holds the attempt for a resume that waits? | Its pod, which ignores any cancellation that is not final | Holding against every cancellation, as before: a tenant could then keep an attempt that nobody counted, by sending only a resume's headers |
| What waits at `max_streams`? | New requests. Resumes wait only beyond twice the limit | Resumes too: our client leaves a scheduler that broke its connection, so two full schedulers would swap their resumes, and all would wait for each other. No bound on resumes: a tenant could begin at one scheduler, and pile attempts up at another |
| Who pays for tokens that are not sent? | The meter of the connection that they were made for. A resume skips what its pod replays | A refund when the attempt is claimed: a pod says nothing if the reply has finished by then |

The options were weighed by argument, and only the chosen ones were built. `tests/engine/vllm/test_kept_attempts.py` has a case for each exploit that is named here.

## What it costs

- A resumable client that is not ours, or is of 0.4.0, and that hangs up for good, leaves up to 60 s of unbilled decoding instead of 10. It keeps its place under `max_streams` meanwhile. A tenant with no limits is held only to its fair share.
- A pod that drains may wait that much longer for such a reply.
- Closing a stream early takes our client one more round trip, or up to a probe's timeout if that scheduler is frozen.
- A resume that is not in the core within 0.1 s sends its pod one message a second.
