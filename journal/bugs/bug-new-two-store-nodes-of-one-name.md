# New: A store let in a second node under a living node's name

**Status:** fixed

**Found by:** an independent tester of the fixes to the store and the operator's tools

**How it showed.** A dead node's replacement was started with another node's `--name`. It got in when that node next restarted, and `status` showed all well.
The next restart of the third node stopped all writes for good.
After the first fix, a tester of the operator's tools got one into a store of five while its namesake was frozen, with the same result.

**Cause.** A new node checked only that its name was a voter's. NATS takes two servers of one name for one voter.

**Fix.** A waiting node says its name, as an open one does. `lanternfall store` exits with one line whenever, before it is let in, it hears a peer of its own name,
whatever is on its disk. If both are waiting, either or both may exit.
Once it is in, its keeper goes on asking each peer that was silent until that one answers, and ends the server if the name is its own. The next start is refused.

**Test.** `tests/cluster/store/test_roster.py`.

**Cost.** A node calls each such peer about once a second. Two of one name both run until the later one hears the other.
