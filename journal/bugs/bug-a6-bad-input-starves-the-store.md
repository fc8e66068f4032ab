# A6: A flood of bad input was said to restart a store node

**Status:** fixed at its cause, though the soak never showed it again

**Found by:** a model that read the tests

**How it showed.** A comment said that on three cores or fewer, the soak of bad input can starve the store until a node restarts.

**Cause.** The soak's senders share the store's cores, and have a thread for each port. The commit that added the comment, `2ff43dc4`, says that a deposed leader restarted.
A starved leader loses its place with unconfirmed writes, and its keeper restarted it on purpose, to drop them.

**Fix.** It now [drops them as it runs](bug-new-a-deposed-leader-left-no-node-to-spare.md). A restart remains the fallback, and costs only time.

**Test.** `tests/cluster/store/test_unconfirmed_tails.py` has the cause, and `tests/cluster/test_bad_input.py` is the soak.

**Cost.** None.
