# A record seemed to name a decode pod that was down

**Status:** no bug

**Found by:** the check of clients' records against the promises.

**How it showed.** The check takes a pod for down from 2.5 s after it asked for the fault. Five replies were read later than
that, and named such a pod.

**Cause.** In four, the check's own process had stalled for 2.2 to 3.1 s, and the records show that the reply had completed
that much earlier. In the fifth, the pause came about 2 s after it was asked for: the pod granted six more requests in the
second after it was supposedly paused. Nothing shows that a record named the wrong pod.
