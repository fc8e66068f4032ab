# A scheduler waited for ever for a frozen one's port

**Status:** fixed

**Found by:** a model that read the operator's tools

**How it showed.** A scheduler that started while the holder of its HTTP port was frozen would neither serve nor say why.

**Cause.** The wait for the socket had no limit.

**Fix.** After 60 s it exits with the cause, and is started again like any node.

**Test.** `test_a_successor_does_not_wait_for_ever_on_a_frozen_holder` in `tests/cluster/test_handover.py`.

**Cost.** None.
