# A23: Some of the store's traffic crosses links unpaced

**Status:** open

**Found by:** a model that read the manual for admitted faults

**How it showed.** `docs/links.md` admits it for membership, settings and backups, and for reads of records from a store that has one
node or was started by hand.

**Cause.** Only routes, and the relayed connections that `up` sets up for records, pass through the pacer.

**Fix.** None has been tried. It would send those calls through the pacer, with a quota set aside for membership and settings.

**Test.** `test_a_lone_node_offers_its_far_readers_a_paced_port` in `tests/cluster/store/test_failing_nodes.py` is expected to fail. It
shows only the lone node's case.
