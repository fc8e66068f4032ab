# A1: Failover destroyed the streams of pods that were only starved

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Every agent stood still for 1.3 s in 1.6. With one pod no stream failed. With eight over 40 did, while new requests were
admitted.

**Cause.** A hedged stream lost its first attempt as soon as the second's pod was suspected too, and an overdue stream lost its attempt at
once. Each new attempt was then given up before its first token. A second of silence was a loss however many pods were silent.

**Fix.** A suspicion only ever adds an attempt: the first is kept until another delivers or it is known to be gone, and the second is
replaced only after a timeout that doubles. A region in which most pods keep standing still for longer than they run is *starved*: its
stalls are waited out, nothing in it is ejected, and it gets no new requests. Since a scheduler no longer cancels a stream that waits for
memory, its pod gives up the shortest of those after a second. A pod that stood still does not count that time against its schedulers.

A review found two more. A hiccup, and a freeze of 9 s some seconds later, counted as starvation, so a well region refused all for 9 s: now
the run between two stalls must be shorter than both. And one pod that woke for a moment every 1.5 s won every race by a token and was never
ejected, so its stream missed its deadline beside an idle pod: such a pod is now ejected, if half of its region has had no stall for 10 s.

**Test.** `tests/scheduler/test_starved_pods.py`. `starved_pods_lose_their_streams` exits with 0.

**Cost.** A starved region refuses new requests with `429`, or sends them elsewhere, and notices a real loss later by two stalls. An overdue
stream holds memory on two pods until one delivers. `Load` has a new last field.
