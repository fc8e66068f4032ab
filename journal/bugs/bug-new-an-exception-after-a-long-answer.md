# New: A waiting store node logged an exception after a long answer

**Status:** fixed

**Found by:** an independent tester of the store

**How it showed.** With thousands of keys in a table, a waiting node logged an unhandled `AttributeError` after describing its replicas.

**Cause.** In Python 3.11, a transport's `abort` raises once a `close` has sent the last of what it had to wait for.

**Fix.** A waiting node and the monitor abort only a connection that is open, or still has something to send.

**Test.** `tests/cluster/store/test_lost_leaders.py::test_hanging_up_after_a_long_answer_raises_nothing`.

**Cost.** None.
