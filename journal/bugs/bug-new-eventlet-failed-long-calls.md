# New: Under eventlet, every call with a body over 8 KiB failed

**Status:** fixed

**Found by:** an independent tester of the fix for [shared uplinks](bug-new-a-shared-uplink-passed-for-silence.md), which caused it

**How it showed.** After `eventlet.monkey_patch()`, with no fault, the blocking client raised "no scheduler would take the request".

**Cause.** It asked about its socket with `select.poll`, which eventlet removes, and the `AttributeError` counted as a broken connection.

**Fix.** Without `select.poll` the client uploads as it does where the kernel does not say what has arrived.

**Test.** `tests/api/test_slow_links.py::test_an_upload_works_where_eventlet_has_removed_poll`.

**Cost.** The known issue of shared uplinks holds under eventlet too.
