# Two resumes that were open at once both completed, with other tokens

**Status:** fixed

**Found by:** a model that tested the plugin. It had been listed as a limit.

**How it showed.** A pod died, and a client resumed from one event at two schedulers. Each made its own reply.

**Cause.** A pod lets only one resume claim an attempt. With the pod gone, nothing chose between two latest resumes.

**Fix.** A resume that begins an attempt reads its request's records before its first new token, and again before its ending. If it finds a later resume that is open or has completed, and is latest or on another branch, it breaks its connection. At first it gave way only to a latest one, and seed 10 of `tests/engine/vllm/test_rival_replies.py` showed a checked one with another reply. Legs have one order, so the last never gives way.

**Test.** `tests/api/test_open_resumes.py`.

**Cost.** Only a resume that fails over, on engines that do not repeat themselves, pays. Its first new token waits for a view, for at most 0.15 s. Its ending waits for another, for at most 0.75 s or four of the longest round trips.

**What is left.** If a fault keeps the later resume's record from that view, both complete. A resume that began well before the other has sent its own tokens by the time it is broken.

**Options that were not taken.** None of these was built.

- The pod cannot choose, since it is gone, and the two may be placed on different ones.
- An error for the loser would fail a client whose abandoned try arrives late. A broken connection only makes it resume again.
- A message from the later resume to the earlier needs the same view, at every resume, and can cross with the earlier one's ending.
