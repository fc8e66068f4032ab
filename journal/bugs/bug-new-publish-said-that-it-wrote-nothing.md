# New: `publish` exited with 2 after it had written

**Status:** fixed

**Found by:** a developer, while following a tester's lead

**How it showed.** The store went away between the two writes of a publication. `publish` exited with 2, which says that nothing was written, though nodes that started later took the new fleet.

**Cause.** Every failure to finish was reported as a mistake in the input.

**Fix.** Once a write may have landed, it exits with 1, and says to publish again.

**Test.** `tests/cluster/test_publishing.py::test_a_publication_that_is_cut_short_does_not_pass_for_one_that_wrote_nothing`.

**Cost.** A new message.
