# A39: A release that cannot adopt the nodes stops the machine

**Status:** open

**Found by:** a model that read the journal

**How it shows.** `roll` installs a release with a bug in taking over the running nodes. Its trial passes, the supervisor then fails, and every node of that machine dies with it.

**Cause.** The trial runs in another process, which is not the nodes' parent and has none of their pipes or ports.

**Why it is not fixed.** A trial that adopted the real nodes would signal them and read their reports. Going back after the `exec` needs the old release's path, which the operator's link no longer gives. A trial on stand-in children is possible, and was not tried. `roll` reloads one machine at a time, and stops at the first that fails.

**Test.** `tests/cluster/test_roll.py::test_a_release_that_cannot_adopt_the_nodes_leaves_them_running` is expected to fail.
