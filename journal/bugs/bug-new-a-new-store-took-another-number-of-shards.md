# New: After the store was made anew, `publish` took another `stores`, and completions became `cancelled`

**Status:** fixed

**Found by:** an independent tester

**How it showed.** Every store disk was lost under running schedulers, and a fleet with `stores = 3` was published where it had been 1. After a rolling restart, 32 of 44 completions that were final in the new store were `unknown`, and 7 of 15 replies that had been resumed and completed were `cancelled`, as final.

**Cause.** `stores` is also the number of the request log's shards. With no fleet in the store, `publish` compared the file with itself, so old and new schedulers looked for a page in different shards.

**Fix.** Each shard's description now says how many there are, and with no fleet in the store `publish` holds the file to that. A first fix counted the streams, and another tester showed that after a wipe they are made only as they are used. `stores` is also part of the digest by which nodes know each other's model,
so it is [compared with the running nodes'](bug-new-publish-stopped-every-scheduler.md), and a node that missed a change of it stops.

**Test.** `tests/cluster/test_publishing.py::test_a_store_with_no_fleet_keeps_the_number_of_shards_that_schedulers_have_made_in_it` and `test_nodes_that_would_shard_the_request_log_differently_do_not_run_together`.

**Cost.** A fleet of 0.2.0 with `stores = 1` on three nodes can be published to a new store only once a scheduler has recorded a request there. To change `stores` with a new store, stop the schedulers before they reach it. A node that stops for this says that the model, tokenizer or chat template differs.
