# One server under two addresses got two pods

**Status:** fixed

**Found by:** a model that read `up --engine`

**How it showed.** `localhost` and `127.0.0.1` passed for two engines, and each pod promised all the memory.

**Cause.** URLs were compared as text.

**Fix.** `up` makes a call that each server times to the nanosecond, and compares those metrics. Start times would not do: two servers that were started together had the same one.

**Test.** `tests/calibration/test_discovery.py::test_one_server_is_recognised_under_two_addresses`.

**Cost.** Two more calls to each engine.
