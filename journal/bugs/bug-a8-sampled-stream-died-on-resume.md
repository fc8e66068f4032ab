# A8: A resume ended a sampled stream, with every engine well

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** After a broken connection or a scheduler's SIGTERM, the resume ended with `resume_mismatch`.

**Cause.** The attempt was cancelled at once, and no other could repeat it. One reset of the connection to its pod did
the same, and a resume did not wait for a silent pod.

**Fix.** A resumable stream's attempt runs on for 10 s, for a resume to claim. A reset only starts a race, and the pod
is gone if the next connection fails too. A resume asks a silent pod anyway, and races it. Its successor's pod checks
the client's digest before it sends any token, so one that differs does not displace the first. An attempt that
is still catching up is not kept, since no event names it, and each resume that hung up would have left one more.
A scheduler that restarted at once cancelled its predecessor's attempts at their next frame, and now leaves them for 10 s.

**Test.** `tests/engine/vllm/test_resumes.py`. The review's `sampled_stream_dies_on_resume` now exits with 0.

**Cost.** Up to 10 s of unbilled decoding for each resumable stream that is closed. Once a tenant has left more than
eight, each new request of its own cancels one. A client that takes longer still needs the reply made again.
