# New: A node could go on dialling a dead store node

**Status:** fixed

**Found by:** reading the start of a node, while tracing [a failure in CI](bug-new-tests-took-each-others-ports.md). It is unlikely to have caused that one

**How it showed.** A connection that was cancelled just as a closed port refused it went on dialling, in 3 of 12 turns of the event loop. It was not seen on a real node.

**Cause.** Before Python 3.12, `wait_for` drops a cancellation that comes together with its result, and nats-py then tries the same address 60 times more. A lost request to stop cost up to 4 s.
A lost time limit, which takes a stall of 2 s, could keep a node from the store's other addresses for two minutes.

**Fix.** nats-py reports each refusal, and the callback for that ends a task that has been cancelled.

**Test.** `tests/runtime/test_store.py::test_dialling_a_store_that_is_down_ends_at_whichever_turn_it_is_cancelled`.

**Cost.** None.
