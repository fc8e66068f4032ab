# Two resumes that were open at once both completed, with other tokens

**Status:** fixed

**Found by:** a model that tested the plugin. It had been listed as a limit.

**How it showed.** A pod died, and a client resumed from one event at two schedulers. Each made its own reply.

**Cause.** A pod lets only one resume claim an attempt. With the pod gone, nothing chose between two latest resumes.

**Fix.** A resume that begins an attempt reads its request's records before its first new token, and again before its ending. If it finds a later resume that is open or has completed, and is latest or on another branch, it breaks its connection. At first it gave way only to a latest one, and seed 10 of `tests/engine/vllm/test_rival_replies.py` showed a checked one with another reply. Legs have one order, so the last never gives way.

**Test.** `tests/api/test_open_resumes.py`, and the last test of `tests/engine/vllm/test_roll_calls.py`.

**Cost.** Only a resume that fails over, on engines that do not repeat themselves, pays. Its first new token waits for a view, for at most 0.15 s. Its ending waits for another, for at most 0.75 s or four of the longest round trips.

**A slow or absent store hid the later one's record,** once the recorders had shipped it, and both completed. So the earlier now [asks every scheduler too](../roll-calls.md), and asks again if its own process stood still meanwhile.

**What is left.** If faults hide both the later resume's record and its scheduler, as a partition can, both complete. A resume that began well before the other has sent its own tokens by the time it is broken.

**Options that were not taken.** None of these was built.

- The pod cannot choose, since it is gone, and the two may be placed on different ones.
- An error for the loser would fail a client whose abandoned try arrives late. A broken connection only makes it resume again.
- A message from the later resume to the earlier needs the same view, at every resume, and can cross with the earlier one's ending.

## Why no design removes the rest

Let a request's pod be lost, and a partition part two regions, each with a scheduler, a trio and engines that do not repeat themselves. In one run the client resumes only in the first region. In another it resumes only in the second. A cut-off region must complete the replies that it can serve, so each run completes. In a third run the client resumes in both. No byte crosses the partition, so each region sees exactly what it saw in its own run, and completes. Their engines give other tokens.

A lease or a majority would make one region refuse in its own run too, where the client is honest and has no other connection. A longer wait for a rival only needs a longer partition. The client alone sees both connections, and ours reads one at a time.
