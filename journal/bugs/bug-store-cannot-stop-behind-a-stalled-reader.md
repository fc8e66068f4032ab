# A store node did not stop while a far client's answer was stuck

**Status:** fixed

**Found by:** a model that tested the pacing of the store's clients

**How it showed.** A link stalled as a far pod read a fleet of 84,000 tenants. The store still ran 45 s after SIGTERM.

**Cause.** The server may wait an hour for the pacer, and it does not stop during a write. The pacer waited for its reader without limit.

**Fix.** The pacer drops a connection that takes nothing for 20 s.

**Test.** `tests/cluster/store/test_stalled_readers.py`.

**Cost.** None.
