# `revoke` could find no scheduler while no store node answered

**Status:** partly fixed

**Found by:** a model that tested the store

**How it showed.** Without `up`, the command exited with 2, and the key went on working.

**Cause.** It knew no address but the store's.

**Fix.** `--scheduler URL` names any scheduler, which lists the rest, and the error says so. Without it the command still fails. Keeping the last list on the operator's machine was rejected: it would send the operator's key to addresses that may have changed hands, and a new container has no such list.

**Test.** `tests/cluster/test_without_up.py::test_a_key_is_revoked_through_one_scheduler_while_no_store_node_runs`.

**Cost.** An option.
