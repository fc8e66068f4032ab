# Killing the store crashed a scheduler

**Status:** fixed

**Found by:** a model that checked clients' records against the promises while nodes failed

**How it showed.** Once, a look-up that was under way as the store died ended its scheduler with a `RuntimeError`.

**Cause.** uvloop raises that for a write to a closed transport. nats-py lets it through if its own flusher has already ended.

**Fix.** Our client turns it into a `ConnectionResetError` wherever nats-py writes, so every caller sees a lost connection.

**Test.** `tests/runtime/test_nats_client.py`, with a transport that fails in that way. We did not repeat the race itself.

**Cost.** None.
