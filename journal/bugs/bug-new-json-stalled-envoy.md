# New: A caller with no key stalled the shipped Envoy

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** Beside three or four bodies of 4 MB a second, at most 2 of 40 honest streams were good.

**Cause.** To read `stream`, Envoy parsed every body, before any key was checked. One took 0.6 s of a worker.

**Fix.** A few lines of Lua search only the last 32 KiB for that field, and count the braces after it.

**Test.** `tests/api/test_envoy.py::test_json_costs_envoy_no_more_than_other_bytes_do`, and the one before it.

**Cost.** A stream whose `stream` comes earlier than that, or is followed by text with unpaired braces, is not hedged
when its scheduler freezes. The shipped client does not rely on that. The Envoy must have its Lua filter, as the usual builds do.
