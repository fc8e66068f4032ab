# New: A resume that its client had left took the stream from the next one

**Status:** fixed

**Found by:** the live audit

**How it showed.** In a live audit, 7 of 1,240 clients that hop between schedulers had a good connection broken off as superseded. Each
resumed once more, and completed.

**Cause.** A pod gave a stream to whichever claim reached it last. One from another region could come after that of a later resume nearby.

**Fix.** A claim says how long ago its resume arrived, and the pod adds the link's delay, so no clocks are compared. It keeps the stream for
the later resume, and tells the other's scheduler to let go. A claim that was held up on the way can still be misjudged, and in the audit the
two resumes were only 3 to 10 ms apart. So a resume that loses its stream within its first second claims it once more, which one that its
client has left never does.

While both connections are open, either may be the one that is broken off, as the API says. On a real engine a resume ends the request's other
connections before it claims, so there too the loser resumes once more.

**Test.** `tests/pod/test_claims.py`. The review has no script. Live, none of 595 such clients was broken off, where 6 of 600 were without the second claim.

**Cost.** `Attach` has a new last field. A second claim brings a second replay.
