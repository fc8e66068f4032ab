# A lone store with a damaged table reported no usage

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** After one bad byte in `usage`, the node was healthy and the bill was empty, though its archive had the totals.

**Cause.** No disk of a node without peers was checked, and NATS reads no file past a bad record.

**Fix.** Such a node compares each table with its own files and its archive's manifest. If keys are missing, it does not run, and
names `store restore`. Missing evidence is not agreement.

**Test.** `test_a_lone_node_does_not_run_on_a_table_that_has_lost_keys` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** It reads its tables at each start, and needs an operator after such damage. Damage while it runs is not looked for.
