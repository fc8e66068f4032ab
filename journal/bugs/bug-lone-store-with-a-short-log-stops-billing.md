# A lone store whose log had lost its end stopped billing

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** After the last file of each log was cut in half, new requests completed and were never billed.

**Cause.** NATS used the lost numbers again, and the settlers read only past their checkpoints.

**Fix.** At its start, a lone node compares each log with its archive and its settler's checkpoint. A log that is short is
archived, and goes on from a much later number, as after a restore. No number is used twice.

**Test.** `test_a_lone_node_whose_log_has_lost_its_end_uses_no_number_again` in `tests/cluster/store/test_failing_nodes.py`.

**Cost.** A loss of only what came after the last checkpoint leaves no sign on the disk, and is not noticed.
