# A6: A flood of bad input was said to restart a store node

**Status:** open, and not reproduced

**Found by:** a model that read the tests

**How it showed.** A comment said that on three cores or fewer, the soak of bad input can starve the store until a node restarts.

**Cause.** The soak's senders share the store's cores, and have a thread for each port. The restart itself was not traced.

**Fix.** None. The soak was run twice side by side on three busy cores, and once on a single core, and no node restarted. A node that gets no CPU is a paused one, and its restart costs only time.

**Test.** `tests/cluster/test_bad_input.py` is the soak.

**Cost.** None.
