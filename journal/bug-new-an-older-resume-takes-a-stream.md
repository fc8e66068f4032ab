# New: A resume that its client had left took the stream from the next one

**Status:** fixed

**How it showed.** In a live audit, 7 of 1,240 clients that hop between schedulers had a good connection broken off as superseded. Each
resumed once more, and completed.

**Cause.** A pod gave a stream to whichever claim reached it last. One from another region could come after that of a later resume nearby.

**Fix.** A claim says how long ago its resume arrived, and the pod adds the link's delay, so no clocks are compared. It keeps the stream for
the later resume, and tells the other's scheduler to let go. A claim that was held up on the way, or at a frozen pod, can still be misjudged,
which costs its client one more resume.

**Test.** `tests/pod/test_claims.py`. The review has no script, and the audit was not run again.

**Cost.** `Attach` has a new last field.
