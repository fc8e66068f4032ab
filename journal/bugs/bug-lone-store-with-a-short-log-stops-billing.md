# A lone store whose log had lost its end stopped billing

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** After the last file of each log was cut in half, new requests completed and were never billed.

**Cause.** NATS used the lost numbers again, and the settlers read only past their checkpoints.

**Fix.** At its start, a lone node compares each log with its archive, its settler's checkpoint, and the last number that each running node wrote or read. A log that is short is
archived, and goes on from a much later number, as after a restore. No number is used twice. While the node runs, its keeper reads its files, and restarts it if they lose anything. It first has the archive copy what the server still holds. Without that, a model that tested the fix lost a message that the last release had gone on serving. A log whose last record is sound skips no numbers, so only a damaged message that the archive lacks leaves a gap.

The first fix asked no running node, and so missed a loss of the last seconds, which leaves no sign on the disk (rule 4). Skipping numbers at every start was rejected, since each plain restart would then put open requests in doubt.

**Test.** `test_a_lone_node_whose_log_has_lost_its_end_uses_no_number_again` and the test after it, in `tests/cluster/store/test_failing_nodes.py`.

**Cost.** A lone node has one more process, and a listed node that does not answer delays its start by 2 s. A damaged table stops the node at once, and no longer only at its next start. What only that disk had is still lost.
