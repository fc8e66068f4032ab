# New: A node that woke from a long pause logged an exception

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** Nodes that were paused for 140 s logged a `RuntimeError` from their store connection. They reconnected, and no request was harmed.

**Cause.** The store had hung up. As it closes a connection, nats-py first sends what is pending. uvloop refuses that on a closed socket, so the subscriptions were never ended.

**Fix.** What is pending is then dropped, and the closing is finished.

**Test.** `tests/runtime/test_store.py::test_a_connection_that_is_lost_with_something_unsent_is_closed_quietly`.

**Cost.** It overrides a private method of nats-py.
