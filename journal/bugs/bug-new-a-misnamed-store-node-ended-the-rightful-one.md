# New: A misnamed replacement ended the rightful store node of that name

**Status:** fixed

**Found by:** an independent tester of the fixes to the store

**How it showed.** Of five nodes, one was dead and one frozen. The dead one's replacement was given a running node's name. Both ended, and writes stopped.
If it was the frozen node whose name it had, it got in, and that node was the one to end when it woke.

**Cause.** Since [an earlier fix](bug-new-two-store-nodes-of-one-name.md) a keeper ended its node for any namesake, even one that only waited. And of two that were
open, each took itself for the later.

**Fix.** It ends only for one that is open, and goes on asking one that waits. Each server says how far its streams went when it was let in, and the one with more is the
later. Their clocks decide only if nothing was written in between. The earlier still ends if the other does not say, or is there after 30 looks, since two must not run on as one voter.

**Test.** The tests of namesakes in `tests/cluster/store/test_keepers_life.py`.

**Cost.** If the later one's keeper is frozen, both run for about 30 s.
