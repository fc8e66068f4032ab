# Thousands of orders stopped the controller

**Status:** fixed

**Found by:** a model that read the code, and a model that tested the core

**How it showed.** With 8,640 orders the leader stood still for up to 32 s, and lost its lease.

**Cause.** Each order scanned every rental, and every `start` was spawned in one turn.

**Fix.** The counts are made once, and a round begins 100 starts at most.

**Test.** `tests/providers/test_commands.py::test_thousands_of_orders_are_started_a_few_at_a_time`.

**Cost.** The last of 8,640 starts begins after 87 rounds of a second.
