# A restore left running clients with a binding that it had lost

**Status:** fixed

**Found by:** a model that read the design of bindings.

**How it showed.** A tenant's `geos` were edited after a backup, and the store was restored from that. Clients that had heard of the edit ignored every later answer, and went on sending content to the geography that was no longer the tenant's.

**Cause.** A client keeps the binding with the highest revision, and a restore took the revision back.

**Fix.** A restore dates a record named `~restores` in the table of tenants, and the revision begins with that date. The record reaches schedulers as any tenant's does: from the store, from each other and from their own disks. Release 0.4.0 passes it on, and takes it for no tenant.

| Other option | Why not |
|---|---|
| The client takes a lower revision once it has lasted | A cut-off scheduler lags for longer than any timer |
| The restore dates each tenant's `geos` anew | They would then beat the lost edit when a scheduler's disk gives that back. A tenant may also have no record |
| The later of the two dates, in one number | The lost edit, once given back, would tie with the backup's |

**Test.** `tests/cluster/store/archive/test_restoring_bindings.py`, which runs the restore, a scheduler's headers and the client's bindings. It replaces an expected failure that gave the client a lower revision, which no scheduler now states.

**Cost.** Each answer to a tenant has 2 more bytes, or 14 after a restore. A store that is founded empty under an old secret, with every scheduler's disk gone too, is no restore, so its clients must restart.
