# A39: A release that cannot adopt the nodes stops the machine

**Status:** fixed

**Found by:** a model that read the journal

**How it showed.** `roll` installs a release with a bug in taking over the running nodes. Its trial passes, the supervisor then fails, and every node of that machine dies with it.

**Cause.** The trial runs in another process, which is not the nodes' parent and has none of their pipes or ports.

**Fix.** Rule 6. The trial builds the new supervisor, and has it adopt a stand-in for every node and port. Adopting the real nodes was rejected, since it would signal them and read their reports.

**Test.** `tests/cluster/test_roll.py::test_a_release_that_cannot_adopt_the_nodes_leaves_them_running`.

**Cost.** A trial forks one more process.
