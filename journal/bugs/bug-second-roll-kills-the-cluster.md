# A second `roll` ended every node

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** Two commands half a second apart ended `up`.

**Cause.** The trial and the real reload shared one file, which each deletes. Two rolls could also have restarted two store nodes at once.

**Fix.** Rule 6. Each has its own file, and a roll holds a lease at the first supervisor, which outlasts the reload. A lock on a file would not have covered rolls from two machines.

**Test.** `tests/dashboard/test_roll_checks.py::test_two_rolls_at_once_take_turns`.

**Cost.** A roll waits up to 10 s after one that was killed. A supervisor of the last release has the bug until it has reloaded.
