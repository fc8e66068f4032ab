# Herding: making the planner ship, then pulling the link away

**Problem.** To test the defence, the planner must really ship 3 GB caches, and with the default profile it
nearly never does. Two ways to leave the receiver no time to recompute: fill its decode pods with thousands of
streams, or give them a profile that prefills slowly. The link is worth only about a fifth of one prefill lane,
so a full pod would have to be full to within 1%. We took the profile: three lanes, ten times slower at prefill.

**The first run showed nothing.** Defended and undefended were both 100% good. Twelve seconds in, the controller
had turned a pod of the prefill-only region into a decode pod, and nothing crossed the link again. It now leaves
such a region alone. A scenario has to assert that its requests were really caught in flight, and this one does.

**Results** are in [collapsed-links](collapsed-links.md#the-final-figures). Undefended, the longest wait was 107 and 110 s simulated and 128 s live. The
schedulers' own timeouts do not save it: they replan after 21 s, onto the same link, behind their own dead bytes.

**Overload** (simulated). At twice the load, four seeds: the gate followed in at most 0.56 s and everything was
replanned in 0.87 s, but 0 to 4 of about 95 later requests were accepted and then late. On a slightly earlier
build one seed in six took 5.8 s to replan, and at four times the load that took 3 to 15 s, with 11 to 16 late.
The gate followed within 0.8 s in all of them. We did not trace those runs; the receiver has only about four
lanes to recompute on, and a request that cannot be good may be admitted late by design. They were [traced later](collapsed-links.md#herding-at-twice-its-load), and the cause was another.

**A transfer stays open until it arrives.** At first the sender closed it on writing the last slice. Slices
written just after a fall can be stranded for 5 s, and nothing could then revoke them. Now the gate says when the
last receipt has come. It costs the sender its memory for a round trip and up to 0.2 s more.

**What the other checks found.**

- The transport chart had two blank panels. When the far decode pod could not prefill in time and held nothing,
  the planner never considered sending it cache, at any link speed. It looked for decode pods only in regions
  that could prefill.
- It also showed a complete cache being "streamed", to overlap the one short iteration that is always left. A
  saving under 30 ms is now a tie, which shipping wins.
- Under random faults, 2 seeds of 80 ended with a healthy 10 Gb/s link read as 9. The two regions' gates probed
  in step, and each receipt waited in the emulator for the opposite probe's 4 ms turn. Separate TCP flows do not
  wait like that, so the emulator was fixed; then 80 of 80 passed. On a real link with a queue in the reverse
  direction, expect the estimate to read low in the same way.

**Streaming against shipping**, live, 15,000 tokens of the 70 KB model over 6 Gb/s, best of two: 1.99 s against
3.02 s, and in a second run 1.99 s against 3.05 s. The model predicts an overlap of 1.02 s.
