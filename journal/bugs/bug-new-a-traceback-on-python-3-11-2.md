# New: On Python 3.11.2, a node that could not run gave a traceback

**Status:** fixed

**Found by:** `make test` without root, on Debian 12's own Python

**How it showed.** `lanternfall node` and `lanternfall store` exited with 1 and a traceback, where they should give one line and exit with 2.

**Cause.** That Python wraps what an `except*` clause raises in a group of its own. A void run of `lanternfall bench` was reported in the same way.

**Fix.** The error is raised after the clause.

**Test.** `test_a_stranger_is_refused_and_the_true_replacement_is_let_in` in `tests/cluster/store/test_roster.py`, and `test_a_tokenizer_that_is_replaced_in_place_is_a_change_of_model` in
`tests/cluster/test_publishing.py`. They fail without the fix only on that Python.

**Cost.** None.
